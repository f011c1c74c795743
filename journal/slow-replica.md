# What to do about a slow third replica

**Problem.** Acknowledging after two of three lets the slowest replica of a saturated cluster drift
until it needs a resync, so a busy cluster would quietly run on two copies. Waiting for it without
limit turns one bad disk into a slow volume. The writer must tell "slightly slower" from "far slower".

Options considered on paper, in order:

1. **Bound the delay added to each write.** A closed-loop client then runs at the slow replica's rate
   whenever that is above depth / bound. A replica ten times slower would still set the pace.
2. **Measure how long the quorum sits idle while the writer waits.** With 200 volumes at depth 1 and a
   replica only 10% slower, the whole queue forms at that replica, and each volume's quorum is idle
   nine tenths of the time. It would drop a healthy replica.
3. **Compare with the volume's earlier peak rate.** On a real disk every store bursts until its journal
   fills, and then settles at a fraction of that rate. It would drop a healthy replica too.
4. **Ask the peers how busy they are.** From the writer's side a closed loop shows only the slowest
   rate, so the missing fact has to come from the stores. Each reply carries the busy share of the
   store's thread or flusher.

The fourth is built (`src/writer/lag_limiter.h`). All members process the same writes, so peers that
are under 40% busy while the writer waits have well over twice the laggard's capacity. The threshold
is below 50% because a member that catches up runs at twice the write rate.

Back-pressure is by credit, one new entry for two acknowledged, not a stop until the lag is gone. A
member that rejoins with 16 MiB of lag on each of eight volumes would otherwise hold every write for
about 200 ms.

## What the first version got wrong

With 1 MiB sequential writes and no fault, a replica fell out of the writer's window in both of two
runs. Credit was counted in entries and also earned while the member did not lag, so it had a stock
of 256 entries, which is 64 MiB of large entries against a window of 16 MiB. It is now earned only
while lagging. And a store with 32 MiB queued answers each volume about every 50 ms, which a fixed
40 ms took for silence. Adding twice the member's own latency failed the flapping-link scenario: each outage counted as
latency, and a dead link then held writes for over 100 ms. The timeout now includes twice the
quorum's commit latency, which one member cannot inflate.

## What a real network showed

All of the above was tuned on loopback, where the stores are the bottleneck. On separate machines
(about 0.5 Gbit/s a connection), eight volumes with 1 MiB writes at depth 4 and no fault lost a
member from the window 26 times in 11 s. With one node capped at 350 Mbit/s, three replicas went on
to a resync. 4 KiB writes were unaffected at any depth. The first guess was that the member was
wrongly ignored, because the stores were 11 to 27% busy. It was, but with ignoring switched off it
left the window just as often (33 times). There were three causes:

| Cause | Change |
|---|---|
| The floor of one entry in 20 ms is 12.8 MB/s a volume for 256 KiB entries. Eight such floors exceed the path. | The floor is 3 ms per block, and at least 20 ms. A bulk writer can now wait 192 ms per entry for a member that is alive and slow. |
| One connection carries all volumes in order, so a member with a long queue acknowledges a given volume rarely, and counted as silent. | An acknowledgement for any volume on the connection counts, for up to 2 s. A dead store is silent after 40 ms as before. |
| Utilization covered the store's thread and flusher, and not the network. | A store also reports the share of time in which it held only a part of a frame from the writer. |

The share of time with a partial frame was chosen over the share with entries in flight, which is
100% on an idle path as soon as the writes are closer together than one round trip. It is doubled
before the comparison with 40%: undoubled, a member at 0.6 times its peers' bandwidth was still
ignored, because the hold had halved the rate and left the peers' paths 35% busy.

In the simulator, a member at 0.6 times its peers' bandwidth left the window 8 times in 12 s before, and
never does now. The three changes were measured only together. On the real network they are not enough:
with 32 volumes a gateway, a prefill of 1,536 replicas still ignored a member 216 times, on paths that
differ by up to a factor of three. The two versions were not compared there with one workload.

## Links that gateways share

The simulator limited only the bandwidth of a connection, and could not show that failure. With one
queue for all connections to a node it appeared at once, even with the third node only 1.3 times
slower. Each volume writes 1 MiB at depth 4, and two nodes have 96 MiB/s. The runs last 6 s.

| Gateways, volumes | Third node | Ignored, left the window, resyncs: before | With only the first change below | With all |
|---|---|---|---|---|
| 8, 8 | 74 MiB/s | 21, 3, 1 | 0, 0, 0 | 0, 0, 0 |
| 4, 8 | 48 MiB/s | 12, 16, 6 | 3, 4, 3 | 0, 0, 0 |
| 4, 8 | 32 MiB/s | 11, 19, 5 | 2, 9, 3 | 0, 0, 0 |

The first guess was the silence timeout. It was the smallest of seven causes. The last column is the
worst of six workloads when only that change is undone; with all changes, the same run has the figure
in parentheses.

| Cause | Change | Without it |
|---|---|---|
| Path utilization was per connection. Eight gateways that fill a link each saw an eighth of it. This is the flaw of option 2 again. | One meter for all connections of a store. | See above |
| A hold halves the rate, so peers with three times the bandwidth are 15% utilized, which is below 20%. | 10% for entries of 32 KiB and more. 13% still failed while the initial lag drained. 10% for all entries lowered the 4 KiB rate beside a tenfold slower link from 71 to 59 MiB/s. | 8 ignored (0) |
| Peers report only when they get an entry. During a long hold, their last report described the idle time before the writes began. | A sample ends only with a report from 250 ms after its start. | 2 ignored, 2 resyncs (0) |
| The 2 s for which other volumes' progress counts had elapsed while the volume was idle. | They start with the lag. | Writes at 44 MiB/s over a link of 32 (34) |
| A replay acknowledges 1 MiB at a time, which takes longer than the silence timeout. | Twice the recent interval, bounded by the size of the held entry, so that a flapping link cannot delay small writes. | 4 resyncs after a pause of 1.5 s (0) |
| A member rejoined at the edge of the window and left it with the next entry. It then replayed the 4 MiB that were already in flight. | It stays while everything that the window dropped has been sent. | Left the window 41 times after that pause (4) |
| The start of a resync earned credit for 64 MiB of large entries. | Credit covers at most 1 MiB. | 2 replicas still behind 12 s after that pause (0) |

With equal nodes at 250 MiB/s, killing, pausing or slowing one stalled 1 MiB writes for 23, 53 and
85 ms before, and 21, 53 and 85 ms now. A tenfold slower link stalled 4 KiB writes for 20 to 37 ms in
seven seeds before, and 22 to 35 ms now. None of this has run on separate machines. What remains:

- A bulk import now runs at the rate of a node with as little as a fifth of its peers' bandwidth. If
  the floors alone use 10% of the peers' links, even a tenfold slower node is kept: eight volumes then
  wrote 18 MiB/s instead of 89.
- The floor is 1.3 MiB/s for each bulk volume. A link that cannot carry the floors of its replicas loses them.
- Stores of one node have separate meters, so each sees only its share of the link.
- One sender on a slow path keeps a store's meter high, and a far slower peer is then not ignored.

## A replica that never catches up

Ignoring a far slower member protects the clients, but left the volume on two copies for as long as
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
- Whenever an ignore period ends, the writer runs at its floor until the next sample. That is the
  probable cause of the writes of 0.5 s.

## Disks with a rate cap

On separate machines with disks capped at 3,000 operations a second, one run lowered one node's cap in steps. At
2,500 and 2,000 its replicas stayed current, although at 2,000 they were ignored 17 times. At 1,500 they fell
behind within 17 s, and one was reported as too slow and replaced. Two peers were at their cap, but reported
flushers that were 40% busy. Utilization omits journal writes, and a capped disk answers quickly until it reaches
its cap, so such peers look as if they had more headroom than they do. This is not fixed.
