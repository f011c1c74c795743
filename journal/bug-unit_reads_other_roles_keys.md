# One role's service can read the other roles' keys

Status: open

Found by a model that tested the package under libvirt.

**Symptom.** On a machine with several roles, each service can read the others' keys and open the stores. A
process in the gateway unit's sandbox reads the keys of the controller and the node, and the layout key, and
opens the store file for writing.

**Cause.** The units all run as `walbd`, and differ only in their mounts. `/proc/PID/root` of another service
leads into that service's mount namespace.

**Fix.** No fix has been tried yet. One option: one user for each role.

**Test.** `tests/reproductions/libvirt/unit_reads_other_roles_keys.py`, which is expected to fail.
