# No moves between shards while a store serves

**Problem.** In release 0.4, a busy [shard](shards.md) moved replicas to idle ones. A move takes its replica offline for four checkpoints and three compactions: half a
second for a small volume, and up to 18 s on a full node. The peers can replay 0.4 to 3 s. So moves [forced resyncs](bugs/shard_move_forces_resync.md),
[removed quorums](bugs/shard_move_removes_quorum.md), and [never ended](bugs/shard_moves_stop_reads_on_full_file_system.md) on a full file system.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The writer grants each move | It protects the quorum only until a peer fails during the move, and the resync remains |
| Write the home pages while the replica serves | A busy replica writes to every extent again meanwhile. Three compactions of whole shards remain, at about 7 s each on a full node |
| Move only what the peers can replay | At 100 GiB that is no replica. A small volume's move forced a resync too, in one of four runs |
| The target journals the replica's entries during the move | One log in two journals needs a new format and a second recovery, for the gain below |
| No moves at all | A store that was split would stay on one thread, at [a third to a half](unsplit-store.md) of the rate of release 0.3 |
| **Move only while a store opens, and only what a split has left in shard 0** | Chosen |

## The distribution

After its shards have recovered, and before any replica starts, a store moves the excess replicas of shard 0 to their preferred shards, with the
[same steps on disk](shard-format.md#moves). The store is down at that time anyway, for its split or for an operator's restart.

- **Only after a clean stop.** After a crash, a peer may need the entries that the journal retains, which a move drops, and the start must be short. The store logs a warning instead.
- **Only for a gross imbalance.** Shard 0 must have more volumes that prefer another shard than any further shard has replicas. Creations and deletions hardly lead there.
- **A full file system or a failing device ends it.** The store is dropped as in a crash. It then opens again, and moves nothing, because that stop was not clean.

The balancer, the load reports, the router's queues for moving replicas and the release of a running replica are deleted. So a cancelled move cannot
repeat without a pause, and no replica misses a scrub by moving. A new replica no longer avoids a shard that is busy at the moment of its creation.

## Measurements

**The fleet load**, with Zipf-distributed volumes, on one node with six cores. The load is that of `full-node-closed --quick`, on an idle 32-core EPYC that ran both
volume sizes at once. Three alternating runs of 0f8d9591, which has the balancer, and of this design:

| | With moves | Without |
|---|--:|--:|
| 200 volumes of 100 GiB, closed loop for 55 s, thousands of writes/s | 232/266/225 | 234/264/253 |
| Its moves | 0/0/0 | |
| 200 volumes of 32 MiB, closed loop, first 11 s | 423/381/433 | 455/389/396 |
| Its next 11 s | 352/366/328 | 363/367/365 |
| Then at 150,000 writes/s: p99.5, ms | 7.7/10.6/24.0 | 8.8/9.0/99.1 |
| Its longest stall, ms | 18/77/95 | 20/17/31 |
| Its moves | 0/2/3 | |
| Then at 250,000 writes/s: the rate reached | 247/248/241 | 232/248/239 |

The guess was that the balancer evens out this load. It hardly acts on it: the busiest volume has 5% of the requests, and a move needs threads that differ by 25 points.
The p99.5 of 99 ms in one run is unexplained.

**The worst case** is three saturating volumes that share a shard, at depth 256. One run each, with three nodes on ten cores of a busy machine:

| | Thousands of writes/s | Resyncs | Samples with degraded health |
|---|--:|--:|--:|
| With moves, 256 MiB allocated | 104 | 0 | 0 of 28 |
| With moves, 100 GiB allocated | 95 | 3 | 8 of 25 |
| Without, 100 GiB allocated | 72 | 0 | 0 of 28 |

**Such volumes lose a quarter of their rate here, and could lose two thirds with idle cores.** Two given volumes share one of eight shards with a probability of 1 in 8.

**The distribution** of a store with 200 volumes of 100 GiB in shard 0 moved 166 replicas in 72 s, which is 4.4 s for each TiB. That is one run on six cores of the busy machine, with
[the regenerating device](full-node.md), and a drive's reads and writes of 0.1% of the space come on top. The store then took 259,000 writes/s in the closed loop, for 4 s. A node's stores distribute in parallel.
The replicas of a loaded store resync the blocks that they have missed, as after any restart of that length.

## Left

- The distributed replicas' extents are interleaved, so every shard has a delta page for most groups, and compactions write more of them than in a store that was filled with its shards.
- One run of `hosts-closed` in release 0.4 [lost a third copy](measurements/release-0.4.md) on equal nodes. A move can cause that, but no log of that run shows whether one did.

## What the tests no longer cover

A model that checked the changed tests found two weaker than before. The simulator's `--shards` moves replicas far less often, and `LastCopyTest` moves none, although a distribution moves damaged replicas too.
That model also saw one unreadable checksum page delay a distributing store's start by 136 s.
