# A move between shards removes a quorum

Status: fixed

Found by a model that tested the system at its limits.

**Trigger.** One ordinary fault (a dead node), a busy shard, and a volume that has written at most 64 entries since the node died, such as
one that is being read.

**Symptom.** Three nodes. Six volumes of 100 GiB, fully allocated, are read 1,000 times a second each. node2 is killed. Three writers
saturate the same shard. Expected: the two remaining replicas keep serving, and no replica moves, as in the script's control, whose six
volumes write instead. Observed: node0 and node1 move the quiet replicas to other shards. Each move leaves one replica of three, so every
request of that volume waits: 1.4 to 3.3 s on tmpfs (without the trigger: 11 ms). [The design of shards](../shards.md) gives 5 to 20 s for a
move on a full node. With no fault at all, two nodes' moves of one volume stalled it for 1.4 s, on one clock, in 1 of 3 runs with differing
counts and sizes (`--no-fault`).

**Cause.** `src/replica/follower.cc`: `ArePeersCurrent` infers the peers' presence from `commit_seq <= released_seq + 64`, which holds for
any volume that writes little, whether or not its peers exist. `src/replica/shard_load.cc` counts reads as load, and the busy volumes cannot
move, so the balancer takes exactly these. `IsTurnToMove` separates the starts by only 0.5 to 1.5 s.

**Related.** The same check admits a move while a peer is moving, paused or resyncing.

**Fix.** No replica moves while its store serves. The balancer, the turns by the clock and the guess about the peers are gone.

**Cost.** Busy volumes that share a shard keep sharing its thread. [The decision](../shard-moves.md) has the measurements.

**Test.** `ShardTest.SaturatedShardKeepsTheReplicasThatQuorumsNeed`.
