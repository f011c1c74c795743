# A device reset hides the pages that a migration has lost

Status: partly fixed

Found by a model that tested clients.

**Symptom.** A read completes during a vhost-user pre-copy, and the source's gateway then stops. The guest's driver resets the
device but the guest keeps its memory, as when firmware starts the kernel or a driver is loaded again. On the destination the read's
buffer has its old content. The gateway serves the guest and reports nothing, so the guest writes that content to the volume.
QEMU 7.2 and 10.0 behave alike. There are three orders:

- The device is reset on the source, the gateway returns, and the switchover precedes the next start of the queues.
- The driver starts again on the source, and the migration completes without the gateway.
- The migration completes without the gateway, and the driver starts again on the destination, which ends the refusal.

**Cause.** Both parts of [the earlier fix](bug-restart_in_precopy_corrupts_guest_memory.md) depend on a ring. `Device::StartQueue`
marks all memory as dirty only when a queue starts. `kUsedFlagUnsyncedLog` is in the used ring, which a driver initializes after a reset,
and `Device::UpdateLogMember` forgets the refusal with the ring. The gateway cannot tell a reset of the device from one of the guest.

**Fix of the third order.** The refusal now lasts as long as the process, and the gateway's list of VMs keeps it. Cost: `system_reset` no longer
ends it, so the guest must boot in a new QEMU.

**Fix of the first order.** The source's gateway notes the handover that is open when a VM first reconnects after a restart. If that VM exits
and none of its devices has had a ring since, its release fences that handover's destination instead of promoting it. Until then the
destination's writes wait, because its source is connected and has reported no switchover. The change only adds fencing.
Cost: the gateway cannot know whether a page was lost, so every guest that migrates that way must boot in a new QEMU.

**What remains.** A reset on the source, if the gateway is still down at the switchover or restarts again before the source's release.
Nothing that the gateway can write then reaches the destination. A reset clears the rings, their indexes and the negotiated features. QEMU frees the
in-flight table, and never sends the migrated configuration space to a back end. The destination sees the same as after a correct migration of a
guest without a driver during an outage.

The record now [marks an unsynced log](bug-reset_before_close_skips_fence.md), but the destination's write after 2 s without a source ignores that mark.
The report that clears it commits after the reply to `GET_VRING_BASE`, so a gateway that stops in between would cost a correct destination its disk.

**Test.** `tests/cluster/test_driver_reset_in_pre_copy.py`. Its case `disconnected_source` is expected to fail.
