# The flusher overwrites a block that it has failed to preserve

Status: fixed

Found by a model that tested the store.

**Symptom.** The reads of a block fail for 3 s on each store while the guest overwrites it. The snapshot's block then gives EIO for good, although no stored byte was damaged.

**Cause.** The flusher gave up after 0.45 s, preserved the block as damaged, and overwrote it. It did the same for an unreadable checksum page, and a merge for the blocks that it copied. None of them
reported the damage.

**Fix.** The flusher asks the replica for a peer's copy at the first error, and repeats its own read until either arrives. The snapshot counts as damaged meanwhile. A merge that cannot read a block adopts its
whole extent, and copies nothing.

| Option | |
|---|---|
| Wait without a limit | Rejected: one bad sector without a peer's copy would stop the shard for good |
| Keep the new write in the spill | Rejected: the admitted entries can exceed it |
| Give the extent to the delta, and copy its other blocks to a new one | [Added later](long_read_errors_destroy_snapshot_block.md), unless further unreadable blocks of that extent would be lost to the volume |

**Cost.** The shard's flusher waits for up to 30 s, so its other replicas can fall behind.

**Tests.** `P9ReadErrorsOnEveryReplicaDuringAnOverwriteLoseNothing`, `LastCopyTest` and `SnapshotTest.MergeKeepsABlockThatItCannotRead`.
