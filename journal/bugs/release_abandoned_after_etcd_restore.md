# A denied etcd read leaves an exited VM attached

Status: fixed

Found by a model that tested durability.

**Symptom.** A VM that exits during an etcd restore stays attached, if the backup is older than its gateway.
The restored etcd denies the gateway until a controller recreates its user. The volume stays attached to the
VM, also after a gateway restart, and other VMs wait.

**Cause.** `VmTracker` takes any denial for an ended grant, and removes the VM from its list.

**Fix.** The gateway retries after every error. Only the replicas decide that it has no grant, because a restored record can lack one too.

**Cost.** A revoked gateway retries every 10 s until it is reissued.

**Test.** `test_attachment_of_a_vm_that_exits_while_etcd_lacks_the_gateways_user_ends`.
