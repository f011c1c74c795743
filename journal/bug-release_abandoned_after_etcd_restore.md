# A denied etcd read leaves an exited VM attached

Status: open

Found by a model that tested durability.

**Symptom.** A VM that exits during an etcd restore stays attached, if the backup is older than its gateway.
The restored etcd denies the gateway until a controller recreates its user. The volume stays attached to the
VM, also after a gateway restart, and other VMs wait.

**Cause.** `VmTracker` takes any denial for an ended grant, and removes the VM from its list.

**Fix.** No fix has been tried yet. One option: give up only if the layout was read and lacks the grant.

**Test.** `tests/reproductions/durability/release_abandoned_after_etcd_restore.py`, which is expected to fail.
