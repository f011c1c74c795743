# A device reset hides the pages that a migration has lost

Status: open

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

**Fix.** No fix has been tried yet. One option: let the ownership record say that the source has served requests under the dirty log,
until it reports a switchover or has marked all memory. The destination would then be refused until an operator's command.

**Test.** `tests/cluster/test_driver_reset_in_pre_copy.py`, which is expected to fail. It has the first and the third order.
