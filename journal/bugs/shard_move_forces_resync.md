# A move between shards forces a resync

Status: fixed

Found by a model that tested the system at its limits.

**Trigger.** Plain use: busy volumes of 100 GiB that share a shard. No fault.

**Symptom.** Three nodes with default journals on tmpfs. Three volumes of one shard have 100 GiB of extents each, and write at depth 256 for
30 s. Expected: health stays `ok`, and a moved replica replays what it has missed, as in the script's control, whose volumes have only 256
MiB of extents (6 moves, no resync). Observed: most moves are followed by `cannot replay from seq N and resyncs`: 7 times in 8 s on all
three nodes, of 37,000 to 60,000 blocks each. Health was `degraded` in 6 of 28 samples. [The design of shards](../shards.md) gives 5 to 20 s
for a move on a full node, where a shard's journal lasts 3 s at 150,000 writes/s.

**Cause.** `ShardRouter::MoveReplica` (`src/replica/shard_router_moves.cc`) keeps the replica offline through three full checkpoints and
their compactions, during which it misses 45,000 to 73,000 entries here. The peers retain its entries only in one shard's eighth of the
journal, 256 MiB, which the same saturated shard overwrites in about 0.4 s (computed). `ShardBalancer::PlanMoves`
(`src/replica/shard_balancer.cc`) does not compare the two.

In one of three runs of the control, the move of a small volume forced a resync too. A move's duration has a part that does not depend on the replica:
each step of its four checkpoints waits for an iteration of a saturated loop. That took [70 to 530 ms](../shards.md#moves) for small volumes, against the journal's 0.4 s.

**Fix.** No replica moves while its store serves. The balancer, the turns by the clock and the guess about the peers are gone.

**Cost.** Busy volumes that share a shard keep sharing its thread. [The decision](../shard-moves.md) has the measurements.

**Test.** `ShardTest.SaturatedShardKeepsTheReplicasThatQuorumsNeed`.
