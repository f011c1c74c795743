# A migration deadlocks if the destination writes an NBD volume while it resumes

Status: open

Found by a model that tested migrations, before any release had it.

**Symptom.** The destination's `cont` does not return until the source has exited. libvirt stops the source only after `cont`. It happens

- whenever a writable pflash device, such as the UEFI variable store, is an NBD volume (now only one of more than 1 MiB);
- with a qcow2 bitmap and `late-block-activate`, if the source's gateway restarts between the switchover and `cont`.

**Cause.** A pflash device rewrites its image when the migrated VM starts, with the monitor blocked. That write
[waits for the source](bug-known2_resumed_source_and_destination_write.md), which reports no switchover on NBD.

[The fix for qcow2](bug-activation_write_blocks_migration.md) needs `header_read_seq_`. By reading, a read without a connected source goes
through the maintenance writer, which does not set it.

**Partial fix.** A standby completes a lone write of the whole volume as a read if it changes no byte. That covers x86 variable stores. The
gateway splits requests at 1 MiB, so a larger pflash volume still blocks, and so does the qcow2 case. These were considered, and not implemented:

- Accepting the switchover of another volume of the same VM. The volumes' records are not ordered, so the source may have resumed and
  written this one. A VM with only NBD disks has no such switchover.
- Comparing every waiting write. The standby would have to order the comparisons against the other queued writes.
- Setting `header_read_seq_` in a read through the maintenance writer. That read reports no seq, and each epoch start extends the log.

**Test.** `tests/cluster/test_blocked_destination_resume.py`. Its qcow2 case is expected to fail.
