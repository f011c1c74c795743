# A device reset hides the pages that a migration has lost

Status: fixed

**Resolution.** A migration or save of a guest whose memory or queues may be incomplete now fails while its source still runs
([design](../guest-versions.md)). Tested by `test_migration_with_lost_pages_fails_and_can_be_repeated` in
`tests/cluster/test_vm_migration_faults.py`, `test_reconnect_without_a_handshake_hides_no_lost_pages` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** A read completes during a vhost-user pre-copy, and the source's gateway then stops. The guest's driver resets the
device but the guest keeps its memory, as when firmware starts the kernel or a driver is loaded again. On the destination the read's
buffer has its old content. The gateway serves the guest and reports nothing, so the guest writes that content to the volume.
QEMU 7.2 and 10.0 behave alike. There are three orders:

- The device is reset on the source, the gateway returns, and the switchover precedes the next start of the queues.
- The driver starts again on the source, and the migration completes without the gateway.
- The migration completes without the gateway, and the driver starts again on the destination, which ends the refusal.

**Cause.** Both parts of [the earlier fix](restart_in_precopy_corrupts_guest_memory.md) depend on a ring. `Device::StartQueue`
marks all memory as dirty only when a queue starts. `kUsedFlagUnsyncedLog` is in the used ring, which a driver initializes after a reset,
and `Device::UpdateLogMember` forgets the refusal with the ring. The gateway cannot tell a reset of the device from one of the guest.

**Fix of the third order.** The refusal now lasts as long as the process, and the gateway's list of VMs keeps it. Cost: `system_reset` no longer
ends it, so the guest must boot in a new QEMU.

**Fix of the first order.** The source's gateway notes the handover that is open when a VM first reconnects after a restart. If that VM exits
and none of its devices has had a ring since, its release fences that handover's destination instead of promoting it. Until then the
destination's writes wait, because its source is connected and has reported no switchover. The change only adds fencing.
Cost: the gateway cannot know whether a page was lost, so every guest that migrates that way must boot in a new QEMU.

**Fix of the second order, and of a reset on the source while the gateway stays down.** Nothing that the source's gateway writes then reaches the destination,
but the record [marks an unsynced log](reset_before_close_skips_fence.md). A ring that arrives with completed requests and without the flag proves that the
memory is complete, so such a guest is served as before. For any other guest with an incoming vhost-user disk, the first request starts
`VmTracker::CheckIncomingMemory`, and the writes of all its disks wait for it. It reads the record of each of those disks:

| The record | Result |
|---|---|
| Has no mark for the guest's handover | The guest writes. |
| Has the mark, and still names the source | The writes wait for the report of the switchover. After 2 s, a guest that has started a queue is refused. |
| Has the mark and names the guest, or has fenced it before it had the volume | The guest is refused on all disks. |

Cost: the first write of a guest without a used ring waits for a quorum of each of its vhost-user volumes, also after a later restart of its gateway.
Such a guest is refused although its memory is complete if the source's gateway stops, or cannot commit for 2 s, between the end of its rings and the commit of that report.

**What remains.** The source clears the mark before the destination's first request. It does if it is resumed and starts its driver, and by reading
if its driver has restarted during the outage and it exits cleanly after the gateway's return. The record is then that of a migration that was
cancelled and repeated, or that completed after the return. Keeping the mark in those cases would let a `takeover` fence a correct guest with a running driver after one
gateway restart. By reading, a guest also escapes if it completes a read in the 2 s before its refusal, and migrates again or its gateway restarts in that time.

**Test.** `tests/cluster/test_driver_reset_in_pre_copy.py`. The trigger case of `test_resume_of_the_source_hides_no_lost_pages` is expected to fail.
