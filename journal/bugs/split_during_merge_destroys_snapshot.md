# A split into shards during a merge destroys blocks of the older snapshot

Status: fixed

Found by a model that tested the store.

**Symptom.** A snapshot is deleted, and the nodes restart with a higher `max_shard_count` during its merge. The scrub then finds damaged blocks of the
older snapshot, at times the same ones on all three replicas. It took about 200,000 mapped extents to hit the window in every run.

**Cause.** The split boots the whole store, and encodes its state in steps between which other tasks run. The merger and the flusher were among them. They
moved blocks and freed extents after the deltas had been encoded, and the split then installed the earlier state.

By reading, the same concurrency could record an index whose tail was unwritten. The encoding also takes each replica's pending checkpoint changes, which a
later round of the old log would have missed.

**Fix.** The boot for a split starts no merger. The flusher stops for good at a full checkpoint, and repeats that checkpoint if a round has followed it. The
state is encoded only then. The merge continues in the next boot.

**Cost.** None.

**Test.** `SnapshotTest.P9SplitDuringAMergeKeepsTheOlderSnapshot` of the store.
