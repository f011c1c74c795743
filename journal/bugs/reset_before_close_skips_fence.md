# A device reset just after the gateway's exit skips the fence for lost pages

Status: fixed

Found by the tests of [the fence for a source without a ring](driver_reset_hides_lost_pages.md), in about 2 of 100 runs on a loaded machine.

**Symptom.** On QEMU 7.2, the source's gateway restarts during pre-copy while the guest resets its device. The gateway returns before the switchover,
but the source's exit promotes the destination, which writes an outdated read buffer to its vhost-user or NBD disk.

**Cause.** QEMU handles the reset before it sees the closed socket. Its failed write to that socket discards the dirty log, and the device is already stopped
when the cleanup runs, so QEMU [reconnects without a handshake](qemu7_first_restart_hangs_disk.md). The fence required a handshake without a start.
Suspending QEMU around the gateway's exit shows it in every run.

**Fix.** A paused guest and a source that has switched over reconnect in the same silent way, so fencing whenever no queue has started would take
the disk from both. The record tells them apart. The source sets `outdated_handover_generation` in the epoch that reports pre-copy, which commits before a
read or write completes under the dirty log. Requests that are outstanding when the log starts now cause that report too. The report of a switchover or
a resume clears it, and so does the end of the attachment. After a restart, the gateway reads that mark, and treats a silent device that has it like a reset one.
The field and its encoding are unchanged, and beside a recorded VM it had no other use.

**Cost.** On QEMU 7.2, a correct destination is fenced if the source's gateway stops between the switchover and the commit of its report, and the source
exits before the destination has the volume.

**Limits, by reading.** A replica of release 0.2 drops the field, so the mark is reliable only once all nodes are upgraded. Requests that were queued before
a reconnect set no mark, because a source that has already migrated runs those too.

**Test.** `test_reconnect_without_a_handshake_fences_every_disk` and `test_restart_after_a_migration_fences_no_disk` in
`tests/cluster/test_source_without_ring.py`, and `OwnershipPolicyTest`.
