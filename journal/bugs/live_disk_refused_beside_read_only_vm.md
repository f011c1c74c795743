# A VM's `--live` disk is refused beside a read-only VM

Status: fixed

Found by a model that tested the store.

**Symptom.** A VM has a read-only disk, and another on that gateway uses the output of `attach-args --live`. On NBD its QEMU fails to start, and on
vhost-user its requests wait. This worked before [`--live` disks stopped owning a free volume](live_vm_blocks_owner_restart.md).

**Cause.** `ExportRouter::Open` requires a session with `SessionClients::vm`. Read-only VMs share one that has only `is_read_only`.

**Fix.** The disk joins that session as an observer. `Export::CloseObserversIfAlone` closes it with the last other client, so it keeps no writer out.

**Test.** `test_live_disk_reads_beside_a_vm` in `tests/cluster/test_handover_edge_cases.py`.
