# One role's service can read the other roles' keys

Status: fixed

Found by a model that tested the package under libvirt.

**Symptom.** On a machine with several roles, each service can read the others' keys and open the stores. A
process in the gateway unit's sandbox reads the keys of the controller and the node, and the layout key, and
opens the store file for writing.

**Cause.** The units all run as `walbd`, and differ only in their mounts. `/proc/PID/root` of another service
leads into that service's mount namespace.

**Fix.** The node and the controller have `PrivateUsers=yes`. The kernel refuses `/proc/PID/root`, and every other access that needs
ptrace rights, across user namespaces. The gateway stays in the machine's, where it identifies VMs. The other two units also hide its sockets.

One user for each role would have needed a change of every installed directory's and device's owner, at the upgrade.

**Cost.** The two units need user namespaces. The roles can still signal each other.

**Test.** `test_no_role_reaches_the_files_of_another_through_proc`.
