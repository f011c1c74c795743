# What to do about a slow third replica

**Problem.** Acknowledging after two of three lets the slowest replica of a saturated cluster drift
until it needs a resync, so a busy cluster would quietly run on two copies. Waiting for it without
limit turns one bad disk into a slow volume. The writer must tell "slightly slower" from "far slower",
and in a closed loop it sees only the slowest rate.

## The first policy: hold writes unless the peers are idle

Up to release 0.3 (`src/writer/lag_limiter.cc` at f941ddae), a member that lagged by 15 ms earned one new entry for two that it
acknowledged, and each write waited up to 20 ms. The writer stopped waiting if the member was silent, or if the peers reported
under 40% utilization. Three simpler rules had been rejected on paper:

| Rule | Why not |
|---|---|
| Bound the delay added to each write. | A deep queue then runs at the rate of a member that is ten times slower. |
| Measure how long the quorum idles while the writer waits. | With 200 volumes at depth 1, the whole queue forms at a member that is only 10% slower, and each volume's quorum is idle nine tenths of the time. |
| Compare with the volume's earlier peak rate. | A store bursts until its journal fills, and then settles at a fraction of that rate. |

Each new environment then needed a threshold of its own:

| Observation | Addition |
|---|---|
| 1 MiB writes left the window in both of two runs without a fault | Credit only while lagging, and at most 1 MiB of it |
| On separate machines, eight bulk volumes left the window 26 times in 11 s, with stores 11 to 27% busy | A floor by entry size, progress of other volumes as a sign of life, and a meter of partial frames |
| With a shared link and a node 1.3 times slower: ignored 21 times, 3 exits from the window and a resync in 6 s | One meter for a store, a 10% threshold for bulk entries, and five more rules |
| Among disks capped at 3,000 operations/s, peers at their cap reported 40% | None |

It still failed its purpose. Utilization is not headroom: a store that batches is busy at any rate, so the peers were almost
never "idle". One node at 10% speed raised the open-loop p99 from 0.7 to 68 ms, and with the holds disabled it was 2.2 ms. A bulk import ran at the
rate of a node with a fifth of its peers' bandwidth.

## The present policy: a fixed share of a measured rate

`src/writer/write_pacer.h` rests on one fact, the rate that the quorum sustains without the lagging member. It measures that rate, paces to 80% of
it, and does so only for a member that reaches two thirds of it.

All figures in this section are single simulator runs in virtual time, with a gateway for each volume (`tests/sim/scenarios/measured_load.h`).
"Link" limits each node's ingress to 48 MiB/s, "flusher" makes a block write take 1 ms, and node C has the given percentage of that. Lag is the
worst volume's, in the second half of a run of 4 to 20 s.

| Closed loop | C | First policy: writes/s, lag in ms | Present |
|---|--:|--:|--:|
| Link, 24 volumes at depth 5 | 100% | 12,060, 8 | 12,060, 8 |
| | 97% | 12,062, **257 and growing** | 11,708, 23 |
| | 90% | 11,446, **451 and growing** | 10,832, 31 |
| | 83% | 11,290, **753 and growing** | 10,040, 65 |
| | 60% | 11,124, left behind | 12,062, left behind |
| | 100%, after a pause of 0.3 s | 12,060, 338 | 12,060, 10 |
| Link, 24 volumes at depth 1 | 90% | 10,826, 22 | 10,847, 29 |
| Link, 30% reads (requests/s) | 90% | 15,948, **271 and growing** | 15,464, 25 |
| Link, 4 volumes with 1 MiB writes | 90% | 43, 301 | 43, 139 |
| | 60% | **28**, 316 | 48, left behind |
| | 10% | **39, with a p99 of 2.9 s** | 48, with a p99 of 0.33 s |
| Flusher, 4 volumes at depth 32 | 90% | 6,334, 27 | 6,310, 23 |

| Open loop at 9,000 requests/s, 30% reads | First policy: p99 in ms | Present |
|---|--:|--:|
| Control | 0.8 | 0.8 |
| C at 60% | 1.7 | 1.7 |
| C at 50%, just below the load | 134 | 2.8 |
| C at 30% | 177 | 0.7 |
| C at 10% | 103 | 0.7 |
| C's disk adds 20 ms (control 0.4) | 126 | 0.4 |

No write was paced in the second table. Its p99 includes the reads, some of which go to C while it is current.

On real processes, these are single runs of `bench/run ROW --quick` on eight cores of a machine that was overloaded by compilers. No idle machine was available, and
the controls' p99 of 11 to 49 ms hides any smaller effect. The first policy's binary is f941ddae, so it also has the earlier data path.

| Row | First policy | Present |
|---|--:|--:|
| `tail-slow-10`, 200 volumes: p99 and the control's, ms | | 13.2, 12.8 |
| `tail-slow-30`, 200 volumes | | 10.4, 11.3 |
| `tail-slow-30`, 48 volumes | 75, 18 | 24, 49 |
| `tail-slow-peak`: rate over the control's | 0.51 | 0.83 |
| `tail-kill-peak`: longest stall and the control's, ms | 99, 45 | 36, 36 |
| `tail-slow-in-turn`: p99 and the control's, ms | | **151**, 36 |
| `tail-overload-writes`: rate over the peak | | 1.05 |
| `overload`: worst window over the median | | **0.60** |

`tail-brief-pause-node` gave no result, because its control was overloaded too. The stalls of up to 318 ms after a kill at peak probably were the third member's lag, which becomes
the stall when another member fails. The first table shows the first policy letting that lag grow to hundreds of milliseconds. That cause was not confirmed on real processes.

### What failed on the way

The recurring cause was a race for spare capacity. When the quorum is the shared bottleneck, any volume that is not paced takes what the others
leave. The total rate then stays where it was, and the member never gains.

| Design | Result |
|---|---|
| On paper: add a fixed share of the commit latency to each write | With deep queues the delay only moves the queue from the stores to the writer. |
| On paper: stop all writes for a fixed share of the time | It needs stops much longer than the commit latency, and an open loop's p99 becomes the length of a stop. |
| Each volume measures its rate in any 100 ms without pacing | No effect: 12,060 writes/s and a lag of 1,280 ms at 90%. A volume that measures alone overestimates. |
| **Probes at the same wall-clock time** | Lag 47 ms at 90%. Bulk writers still drifted (2,917 ms), because a probe refilled a queue of 330 ms that 700 ms of pacing could not drain. So did flushers (555 ms), because journals absorb a probe. |
| A probe runs at most at 1.25 times the last one | Bulk: 417 ms, with the next row. |
| Bound the wait by the queue that the volume had without pacing, not by the one in a limited probe | Flusher: 1,006 → 256 ms, with the next row. |
| **Stores report their append rate over their flusher's capacity** | It is the only report that remains. Sampled at other times than the writers' cycles, it overestimated by up to 19%. |
| No pacing for a member that catches up quickly by itself | Removed. With 30% reads, that volume took five times its share in the next cycle, and lagged 4,947 ms. |
| Bound the wait to twice the commit latency | With 30% reads, 4,146 ms. At four times, 36 ms. |
| Leave a member behind below 80%, the paced rate | Noise released one volume after 10 to 16 s, which then needed a resync. At two thirds it did not. |
| Keep the probe's limit for a cycle after the lag ends | It smoothed the rate, but on a disk shared by the journal and the flusher it cost a third of the rate: 7,964 writes/s against 10,808. Now only the capacity of a flusher that has been saturated applies then. |

### What remains

- A member between two thirds and about 83% of its peers' rate costs up to a fifth of the rate, and still falls behind slowly.
- Gateways need wall clocks within about 50 ms of each other to keep a member current. With worse clocks, clients lose nothing.
- With 60% reads at depth 8, the last measurement had one volume drifting at 90% (1,808 ms after 4 s). Its reads' wait makes its write queue look shallow.
- When a member was left behind, the peers' drained journals absorbed a burst of 1.6 times the median rate. Saturated flushers now keep a limit of 1.1 times their rate for four more
  cycles, and `SlowFlusherTest` allows 1.3 again. Its oscillation had [another cause](bugs/pacing_fills_journal_with_headers.md).
- **Uneven nodes under bulk writes.** See the next section.
- **Nodes that are slow in turn.** A member counts toward commit only with the whole log. When the next node slows down, the quorum needs either that
  node or the previous one, which has seconds of backlog. No pacing that keeps F4 can prevent that backlog. Removing the stall needs commits that
  count a member with a gap in its log, and an attach that merges two logs.

### A healthy node with more load than its peers

On 372 nodes, 2,792 of 24,800 volumes were degraded with every node up. The simulator shows a likely cause: 24 saturating volumes on eight nodes whose links differ by up to 20%.
A volume with two members on fast nodes has an unpaced rate far above its share of the slowest node. Nearly all volumes of that node are in the same position, so 80% of their
unpaced rates still exceeds its capacity. With equal links, no lag grew.

| Writes, and the slowest link | Worst lag after 26 to 29 s, in entries | If a phase does not reset the next admission time |
|---|--:|--:|
| 1 MiB, 80% | 39 | 8 |
| 1 MiB, 65% | 66 | 84 |
| 256 KiB, 90% | 14 | 16 |
| 256 KiB, 80% | 17 | 20 |
| 64 KiB, 90% | 40 | 28 |
| 64 KiB, 85% of a link with a quarter of the rate | 8 | 8 |
| 64 KiB, 80% | 48 | 150 |

The last column was a wrong guess. Each phase admits one entry early, which is a fifth of a slow volume's cycle, but closing that leak helped only by chance. It is in the history as
"Keep a paced volume's next admission time across phases". [Reports of a starved replica](replay.md#capacity-that-another-volume-takes) changed nothing here.

The writer cannot tell this node from a slow one, because it sees only its own volume. The missing fact is each store's total append rate: a member whose store completes
about as much as its peers' is healthy, and deserves back-pressure beyond a fifth.

Commit 173ca8b3 built that, and **was reverted**. Each store reports that rate and its peak once in 0.8 s. If a lagging member's store reaches 85% of a current peer's peak, its volume is paced to 75% of the rate that
the member has given it, without probes. The comparison uses the peak because following a slow member lowers the peers' current rates to its own.

Single simulator runs of 40 s, with links of 16 MiB/s and four writes of 1 MiB in flight for each volume unless stated. Cells hold the worst lag in the last 8 s in entries, the exits from the window, and the total MiB/s in those 8 s.

| Load on eight nodes | Before | Paced to 85% of the member's rate | To 75%, only below 85% of the unpaced rate | **To 75%, below 95%** |
|---|--:|--:|--:|--:|
| 24 volumes, nine on each node | 1, 0, 43.4 | the same | the same | the same |
| 11 volumes, so that one node has five and the others four | 119, 2, 40.9 | 13, 0, 41.4 | 32 and growing, 0, 40.5 | 15, 0, 40.9 |
| The same through three gateways | 85, 7, 40.6 | 64 and growing, 0, 42.1 | 28, 0, 41.5 | 32, 0, 41.8 |
| The same with 4 KiB at depth 32, a gateway each, and links of 8 MiB/s | 702, 0, 20.2 | 40, 0, 19.6 | 42, 0, 19.5 | 38, 0, 19.5 |
| 24 volumes with 64 KiB writes, links from 80 to 100% | 41, 0, 37.5 | 5, 0, 36.4 | 10, 0, 36.3 | 10, 0, 34.8 |
| The same with 1 MiB | 78, 2, 40.4, and two resyncs | 34, 0, 38.4 | 34, 0, 38.6 | **35 and growing**, 0, 37.0 |
| 24 volumes, one link at 50%, which must be left behind | 100, 10, 43.4 | 104, 9, 43.4 | the same | the same |

- A threshold of 80% of the peer's peak changed no lag, and failed `F4RateDoesNotFollowAMemberThatSlowsDownGradually`.
- A peak that must last for two periods, instead of one, ended the lag of the row with 64 KiB in 16 s instead of 32.
- **The gain is shown only in the simulator.** Seven local nodes share their cores, and 15 bulk volumes on them had one degraded sample in 17 without the rule, and none in 18 with it.
- Its cost on three equal nodes was within the noise of a loaded machine, with the fourth column's constants: `sequential` ran at 1,208, 1,434 and 1,411 MiB/s without it, and at 1,388 and 1,122 with it.
- A node that is over 15% slower than both peers still gets only the fixed fifth.
- The peak halves in two minutes. By reading, saturating clients therefore follow a node that slows down by less than about 8% a minute, and after bulk writes the rule does not apply to small ones for some minutes.

**Why it was reverted.** A model that read the change suspected that a healthy store behind a slow path would count as busy, and the simulator confirmed it. With one gateway's path to one node
limited to a fifth of the volume's rate, the volume fell from 1,572 commits in 3 s to 234 and 237 for two of its three members, and kept 1,526 for the third. That breaks F4. The store's rate
says that the store is healthy, but not whether the volume waits for its share of the store or for its own path. `F4SlowPathToABusyNodeIsNotFollowed` now guards the case.

## A replica that never catches up

These figures are from the first policy. Leaving a far slower member behind protects the clients, but left the volume on two copies for as long as
the load lasted. All figures below are single simulator runs of seed 0, with the disks of
`tests/sim/scenarios/slow_replica_test.cc`: one is ten times slower and sustains about 350 writes/s.
The client writes 4 KiB at depth 16. Unless stated, the volume has 16 MiB and the journal 4 MiB.

The documentation said that the replica falls behind after each resync. That was true only just above
its rate: at 500 writes/s, 25 resyncs ended in 600 s. At 1,000 writes/s **none ended**. The one resync
restarted 60 times, each time from block 0. With a 128 MiB volume and a 64 MiB journal, 20 to 80 s of
replay came first. Nothing reset the replacement timeout: it never started, because it timed only stores
that do not answer. The documented remedy did not work either. A move starts from three current
replicas, so a drain had moved nothing after 170 s.

| Option for detection | Result |
|---|---|
| The controller times how long a replica is not current. | Not built. A 20 TiB node resyncs for hours, and surveys of 40,000 volumes are 40 s apart. |
| The writer reports the members that it ignores. | Not built. It also ignored, five times in 120 s, a member that never left the window at 300 writes/s. |
| The replica counts every repeated resync, and each 10 s of replay in which its lag grew. | It replaced a healthy replica whose only fault was a 1 MiB/s path from the gateway. |
| The same, but a resync after one that ended counts only if the store was throttling. | Chosen. That path now causes no replacement, with 1 or 12 volumes. |

The replica reports the time from its first overrun to its last, so a new leader can continue a
replacement, and the etcd record needs no new reason for a move. With a fourth node and the default
timeout, the replica was replaced about 625 s after the disk slowed down. A drain ended after
11 s. With 16 volumes on six nodes, neither ten times slower disks everywhere nor a 2 MiB/s limit on all
of the gateway's connections made any replica leave the window: back-pressure covers a uniform overload.
Without the record of slow nodes, balancing moves replicas back to the node.

Without a spare node, a longer backoff between resyncs would delay recovery by that backoff. The copy
waits for the log instead. Three nodes, 600 s, before → after:

| Writes/s, volume, journal | Blocks read from peers, MiB | All reads of their disks, MiB | Longest write, ms | Recovery after the load stops, s |
|---|--:|--:|--:|--:|
| 500, 16 MiB, 4 MiB | 431 → 427 | 434 → 429 | 486 → 483 | 6 → 12 |
| 1,000, 16 MiB, 4 MiB | 1,006 → 267 | 1,011 → 276 | 482 → 445 | 14 → 6 |
| 500, 128 MiB, 4 MiB | 1,737 → 1,401 | 1,739 → 1,403 | 971 → 990 | 66 → 39 |
| 1,000, 128 MiB, 4 MiB | 1,868 → 530 | 1,872 → 536 | 989 → 923 | 60 → 45 |
| 1,000, 128 MiB, 64 MiB | 1,130 → 252 | 1,847 → 1,295 | 989 → 942 | 53 → 49 |

Recovery depends on the phase of the cycle in which the load stops: after 120 s, the first row took
12 s in both versions. A replica with fewer than three overruns copies as before. What remains:

- The log still restarts, up to four times as often, and the replay still reads the peers' journals at
  the slow replica's rate. Just above that rate, little is saved.
- A replica behind a slow path whose resyncs end is not replaced, even if the slow link is its node's own.
