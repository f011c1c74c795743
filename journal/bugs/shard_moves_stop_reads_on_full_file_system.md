# Moves between shards stop reads on a full file system

Status: fixed

Found by a model that tested the store.

**Trigger.** One ordinary fault: the file systems are full. The clients are attached already, and only read.

**Symptom.** Ten attached volumes share a shard. Another file fills each node's file system. Reads and BLOCK_STATUS requests then saturate
that shard. Expected: reads continue, as they do without the load, and `volume delete` completes. Observed: at least two nodes start to move
their replicas of the same volume to another shard, and no move ends. That volume has no quorum, and its reads wait until space is freed
from outside. `volume delete` of it exits 1 and frees nothing. `status` lists it as `ok`, 3/3, and advises to check the gateway's network
paths.

**Cause.** `src/replica/replica_set.cc` refuses a move only if a write of the source shard has already failed with ENOSPC. A shard that
serves reads has written nothing, so the move starts, and `src/store/replica_mover.cc` waits for a checkpoint without a timeout or a
cancellation. `src/replica/follower.cc` does not notice the offline peer of a volume without writes, so the next node moves too.
`src/replica/shard_router.cc` holds the deletion behind the move, and `AddMovingReplica` reports the status from before the move.

**Related.** A file system that fills during a move, or only in the target shard's log (`DiskStore::FinishMove`). See also
[crash_in_move_blocks_opening](crash_in_move_blocks_opening.md) and [shard_move_removes_quorum](shard_move_removes_quorum.md).

**Fix.** No replica moves while its store serves. The moves that follow a split run while the store opens. At the first write that finds the file
system full, the store abandons them as a crash would, and opens again without them.

**Cost.** Busy volumes that share a shard keep sharing its thread. [The decision](../shard-moves.md) has the measurements.

**Test.** `ShardTest.SaturatedShardKeepsTheReplicasThatQuorumsNeed` and `DistributionTest.StoreServesIfItsFileSystemFillsDuringIt`.
