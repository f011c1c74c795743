# A migration deadlocks if the destination writes an NBD volume while it resumes

Status: fixed

Found by a model that tested migrations, before any release had it.

**Symptom.** The destination's `cont` does not return until the source has exited. libvirt stops the source only after `cont`. It happens

- whenever a writable pflash device, such as the UEFI variable store, is an NBD volume;
- with a qcow2 bitmap and `late-block-activate`, if the source's gateway restarts between the switchover and `cont`.

**Cause.** A pflash device rewrites its image when the migrated VM starts, with the monitor blocked. That write
[waits for the source](known2_resumed_source_and_destination_write.md), which reports no switchover on NBD.

[The fix for qcow2](activation_write_blocks_migration.md) needs `header_read_seq_`. A read without a connected source goes
through the maintenance writer, which did not set it.

**Fix.** A standby completes a write of the whole volume as a read if it changes no byte. QEMU and the gateway split a large one, so the same holds
for each part of at least 64 KiB in a lone sequence from offset 0, on a volume of at most 256 MiB.

A read of the header through the maintenance writer notes that writer's commit seq. The registration records the switchover if only epoch starts
follow that seq.

Accepting the switchover of another volume of the same VM was rejected. The volumes' records are not ordered, so the source may have resumed and
written this one. A VM with only NBD disks has no such switchover.

**Cost.** The destination reads the whole image once more before `cont` returns.

**Test.** `tests/cluster/test_blocked_destination_resume.py`.
