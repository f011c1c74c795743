# A resumed source's queued write does not fence a waiting destination

Status: open

Found by a model that tested the store.

**Symptom.** A vhost-user VM on QEMU 10 migrates with a queued write while the source's gateway is down, and the destination's write of a block waits.
With its gateway down, the source is resumed and queues a write of that block. The gateway returns and acknowledges it. After the source's exit,
the outdated destination replaces it. This needs that the source's gateway ran the migrated write and stopped again, and that the resumed source
began another migration. It remains of [a backlog that hid the write](bug-backlog_hides_resumed_source.md).

**Cause.** The record has `has_source_backlog` from the first restart, so `follows_waiting_write_` in `Replicator::AdvanceCommit` is false, and
the new write counts as that backlog.

**Fix.** No fix has been tried yet. A restart of the destination's gateway had the same effect, until a fix for
[paused destinations](bug-paused_destination_takes_volume.md) was reverted.

**Tests.** `tests/cluster/test_unfenced_waiting_destination.py`. The trigger case is expected to fail.
