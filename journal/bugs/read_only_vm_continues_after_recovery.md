# A read-only VM read older data after a forced recovery

Status: fixed

Found by a model that tested recent fixes of handovers and VM tracking.

**Symptom.** A running read-only VM read a block, and after `force-recover` read that block's earlier content.

**Cause.** The recovery stopped the session, but QEMU reconnected. The record omits read-only VMs, so `VmTracker::Attach` compared only
`last_writer_session_id`. A survivor that has missed only the writer's last writes has the same id.

**Fix.** The recovery sets that id to a value that no session and no other recovery has. This also refuses a released disk.

**Cost.** A read-only VM must restart after a recovery even if no write was lost.

**Test.** `tests/cluster/test_read_only_vm_after_recovery.py`.
