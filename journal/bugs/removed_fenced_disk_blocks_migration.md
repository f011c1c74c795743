# A removed, fenced disk blocks migrations

Status: open

Found by a model that tested virtual machines.

**Trigger.** Operator commands only: `volume delete --force` of one data disk that the guest still uses, and then its unplug. It shows on
QEMU 10.

**Symptom.** Delete the volume of a second vhost-user disk by force, submit a write to it, unplug it, and migrate the VM. Expected: the VM
migrates with its remaining disk, as it does if no request was waiting. Observed: every migration fails with "QEMU has not stopped the
queues of the vhost-user disk data". The advice, to add and remove the disk again, is impossible for a deleted volume.

**Cause.** `src/gateway/vhost_user/server.cc` closes the connection instead of answering the stop, so `has_running_queues` stays set. The
unplug is then missed, and only `src/gateway/vm_registry_processes.cc` would erase the device's record.

**Related.** By reading, a disk that `detach --force` or a takeover has fenced.

**Attempts.** None. An untried fix: ignore the record of a device whose volume is lost, because its guest can never use that disk again.

**Test.** `tests/reproductions/vm/removed_fenced_disk_blocks_migration.py` is expected to fail.
