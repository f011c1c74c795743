# A resumed source's queued write does not fence a waiting destination

Status: fixed

Found by a model that tested the store.

**Symptom.** A vhost-user VM on QEMU 10 migrates with a queued write while the source's gateway is down, and the destination's write of a block waits.
With its gateway down, the source is resumed and queues a write of that block. The gateway returns and acknowledges it. After the source's exit,
the outdated destination replaces it. This needs that the source's gateway ran the migrated write and stopped again, and that the resumed source
began another migration. It remains of [a backlog that hid the write](backlog_hides_resumed_source.md).

**Cause.** The record had `has_source_backlog` from the first restart, so `follows_waiting_write_` in `Replicator::AdvanceCommit` was false, and
the new write counted as that backlog.

**Fix.** Every session that starts after the destination's write was recorded reports its queued requests as new, which fences the destination.
That only adds fencing, so it admits no writer. A restart of the destination's gateway had the same symptom, until a fix for
[paused destinations](paused_destination_takes_volume.md) was reverted.

**Cost.** If the source's gateway restarts a second time before it has completed the migrated requests, a waiting destination is fenced
although the source has not run. The source can be resumed.

**Test.** `test_write_in_a_second_backlog_fences_the_destination` in `tests/cluster/test_unfenced_waiting_destination.py`.
