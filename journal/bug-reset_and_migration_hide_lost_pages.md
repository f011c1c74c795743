# A guest with lost pages gets its disk by a driver reset and another migration

Status: partly fixed

Found by a model that tested the store.

**Symptom.** A migrated vhost-user guest is refused because its memory may lack data of completed requests. Its driver resets the device, and it
stays refused. It then migrates again under a handover. The new process gets the volume, and the buffer of a completed read is still outdated.
Without the reset, the new process is refused too.

**Cause.** The reset replaces the ring that has `kUsedFlagUnsyncedLog`. After that, only `VmDisk::has_lost_pages` and `DirtyLogGroup`
[remember the loss](bug-driver_reset_hides_lost_pages.md). Both belong to one process, and neither marks the new ring.

**Fix.** The gateway sets the flag in every ring that a refused guest starts. After a restart, it knows such a guest from its list of VMs.

**What remains.** A guest that migrates between the reset and its driver's start has no ring to mark. Nor is a ring marked while the gateway is down.

**Test.** `test_guest_with_lost_pages_stays_refused_after_a_migration` in `tests/cluster/test_handover_edge_cases.py`. Its case `reset` is expected to fail.
