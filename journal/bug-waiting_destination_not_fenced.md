# A resumed source's queued write does not fence a waiting destination

Status: open

Found by a model that tested the store.

**Symptom.** A vhost-user VM on QEMU 10 migrates with a queued write while the source's gateway is down, and the destination's write of a block waits.
With its gateway down, the source is resumed and queues a write of that block. The gateway returns and acknowledges it. After the source's exit,
the outdated destination replaces it. This needs one of:

- The destination's gateway has restarted, and its guest has submitted no request since. Before the fix for
  [paused destinations](bug-paused_destination_takes_volume.md), the destination fenced the source after 2 s.
- The source's gateway ran the migrated write and stopped again, and the resumed source began another migration. This remains of
  [a backlog that hid the write](bug-backlog_hides_resumed_source.md).

**Cause.** In the first case, `may_be_paused_` in `StandbyWriter::IsSourceStopped` holds the write, but a waiting write is recorded only beside a connected source.
The source's queued write can commit before that record. In the second, the record has `has_source_backlog` from the first restart, so
`follows_waiting_write_` in `Replicator::AdvanceCommit` is false, and the new write counts as that backlog.

**Fix.** No fix has been tried yet.

**Tests.** `tests/cluster/test_unfenced_waiting_destination.py`. The trigger cases are expected to fail, and the first is a race.
