# One budget for background work

## The problem

Each store copied at a fixed 400 MiB/s and scrubbed at 16 MiB/s. On eight shared cores, release 0.3 showed that these rates were wrong in both directions:

- **Too fast beside clients.** A resync raised the write p99 from 1 ms to 164 ms. Sources had no limit, and served 64 batches of 512 KiB at a time.
- **Too slow without a quorum.** A second failure stopped a volume for 15 s per 6 GiB changed. An 8 MiB copy that a stalled volume needed took 11.7 s beside 24 others.
- **Too slow for large disks.** A scrub of 20 TiB took 15 days.

## Options for the rate

Only the last was built.

| Option | Why not |
|---|---|
| A share of the thread's idle time | A loop that batches is 90% busy at half of its capacity, and this does not see the device or the network. |
| A fixed latency target | Healthy p99s range from 0.3 ms to 30 ms with the device and the load. |
| A baseline from periodic pauses | Nodes pause at different times, so each one's baseline includes the others' work. With three or more, the baselines raise each other without bound. |
| **A baseline that rises only while the node is at its minimum rate** | Chosen. Nodes that share volumes see the same latency and back off together, so it needs no pause and no coordination. |

## The design

- `BackgroundBudget` is one object for a node: a mutex, a few clocks and two rates. Each shard's `BackgroundScheduler` takes the mutex once per batch, and 50 times a second to report.
- The controller aims at 1% of samples above 1.5 times the baseline's p99. It multiplies the rate by up to 1.25 per 50 ms with no such sample, and by as little as 0.72.
- There are two signals. The time inside the store is immediate, and includes the previous loop iteration, for which a request has waited in its socket. The writers' reports are a
  second late, and see the network. The lower rate applies. A confined gateway that reports false latencies can hold the rate at its minimum, and no lower.
- A source queues a background read until its own budget allows it. Connections take turns, because a caller's timeout restarts only with payload on its connection.
  Returning a delay to the target instead would not bound the first burst.
- Batches are 128 KiB. Those of an urgent copy, and a scrub's on a node without clients, are 512 KiB.
- A replay is exempt from the rate: one that is slower than the writes ends in a resync, and a replaying member may be needed for the quorum at any moment.

## Finding the volumes without a quorum

The target decides, so that no message of the write path changes. A stalled commit seq alone is not enough: an overloaded cluster stalls too, and an unlimited copy would
make that worse. So the target then asks its peers whether they have the next entry (`replica/quorum_monitor.h`).

Two mistakes, both found by scenarios:

- On a link of 1 MiB/s, a probe timed out behind the copy's own data. The copy restarted as urgent and lost 6 s of batches in flight. A probe without a waiting write now has 3 s, and
  the interval between restarts doubles.
- That long probe then delayed the short one by 3 s when a peer was paused. A waiting write now cancels it.

## Results

An idle 32-core AMD EPYC VM, tmpfs, 200 volumes, three alternating runs of
`bench/run repair-resync repair-quorum-two --quick --duration 6 --warmup 4 --rate 30000`. The pause thus lasted 12 s, not 30. "Before" is d0d3f279, whose eight shards each
copied at up to 400 MiB/s. "After" is 6012ad00, which also has the new pacing of writes for slow members, so the gain of the budget alone is not known.

| | Before | After |
|---|--:|--:|
| Write p99 from the node's return until all replicas are current, ms | 8.3, 12.8, 11.5 | 5.0, 4.0, 3.1 |
| The control's p99, ms | 1.0, 1.2, 2.0 | 5.4 (with 49 s of steal time), 1.1, 1.2 |
| Their ratio; the target is 2 | 8.3, 11, 5.7 | 0.9, **3.5, 2.6** |
| Write p99.9, ms | 12.8, 24.5, 19.5 | 21.5, 27.5, 9.2 |
| Time until all replicas are current, s | 1.2, 1.2, 1.2 | 5.0, 6.2, 6.6 |
| Outage of two volumes of 22 MiB beside 198 resyncs, s | 2.5, 2.5, 2.6 | cut off by the run's time limit |

These are single runs on a machine that builds were loading:

| Row | Result |
|---|---|
| `repair-quorum-two`, 22 MiB a volume | An outage of 0.54 s. The other 198 volumes took 23 s, and their longest write 27 ms. |
| `repair-quorum-all --shrink 100`, 2 MiB a volume | An outage of 0.41 s, and a longest read of 16 ms. At this size the reference copy, 1.3 s, is mostly the polling of `status`. |
| `repair-resync` with a control p99 of 105 ms | 30 s until all replicas were current, and a p99 of 700 ms. |

`repair-scrub` has run only with `--shrink 20`, which shows that it works and nothing about speed. No row has run at its full size, at 90,000 writes/s, or on a disk.
In the simulator, on disks of 200 MiB/s, the p99 stays within twice the control (`F6ResyncYieldsToTheClientsOfItsSources`).

## What remains

1. **The resync misses both targets** ([figures](measurements/development-builds.md#tails)). The first guess was the unbudgeted replay, which is now [scheduled](replay.md). The simulator showed another cause.
   A target that had just returned had no clients, so it requested 32 MiB in batches of 512 KiB. With small batches alone, the ratio in `F6ResyncYieldsToTheClientsOfItsSources`
   fell from 2.44 and 2.43 to 1.50 and 1.59 in the two of six seeds that had shown it. No write was paced in those runs, so that figure is the budget's alone. The test had hidden it,
   because in most seeds it ended with a small volume's resync. The cost for an idle copy has not been measured.
2. **Noise that the node does not cause lowers the rate too.** If a third of the intervals exceed 1.5 times the median interval's p99, the rate drifts to its minimum, and
   the overloaded run above may have copied slowly for that reason. The allowed p99 should include the spread of the windows that were measured at the minimum rate. The baseline also falls to the lowest median
   of a whole repair, and a target counts the appends of resyncing replicas, for which no client waits.
3. The constants are first guesses. None has been tuned on real processes, and the two signals have not been measured separately.
4. The rate is not exported as a metric. On a node without clients, the first requests meet an unlimited copy.

## Later figures

Single runs of `bench/run --quick --rate 50000 --warmup 1 --duration 2` on an idle 32-core EPYC VM.

| Row | Write p99 and the control's, ms | Duration, s |
|---|--:|--:|
| `repair-resync`, after a pause of 30 s, with 10 s of the host's delays in both repair rows together | **3.15, 0.87** | 11.1 |
| `repair-replay` | **11.9, 1.55** | 1.6 |
| `tail-delete` | **3.6, 1.56** | 0.75 |
| `tail-discard` | 2.98, 1.65 | 1.15 |

So the earlier 22.9 s until three replicas, with 131 s of the host's delays, did not recur. Two ideas were not tried: a longer pause between discards, and a rate for a replay with a floor above its volumes' write rate.

## The detailed rules, as of commit 784d5b95

Resyncs, moves and the scrub share [one budget](repair-budget.md) on each node, which applies to sources and to targets.

| Condition on the node | Rate of background work |
|---|---|
| No client request for 3 s | Unlimited |
| Clients are active | The highest rate at which their p99 stays within 1.5 times its baseline, or within 0.25 ms of it. At least 16 MiB/s. |
| A volume has no quorum until its resync ends | Unlimited for that copy, and 16 MiB/s for all other work |

A node measures latency twice: the time that requests spend in it, every 50 ms, and the latency that writers report, every second.
The *baseline* of each is its p99 without background work. After the clients' own load has raised their latency, the rate stays at its
minimum for a few seconds, in which the new baseline is measured.

A resyncing voter whose commit seq stops asks its peers for their state, and so notices a lost quorum within 0.15 s of a waiting write, or 0.4 s if the peer
is silent. Reads of an attached volume continue meanwhile: the current replica serves them, and the resyncing one confirms the epoch. A new attach waits for the copy.

On a machine whose latency varies widely by itself, the rate can stay near its minimum.

A [replay](replay.md) has no rate limit, because it must be faster than its volume's writes. Its source and its target each start one batch of 128 KiB
per loop iteration, and more on a saturated thread.

The scrub reads every allocated block once per `scrub_interval_seconds`, a week by default. It spreads a pass over half of that time, at no less than
16 MiB/s. A pass also starts 60 s after each start of the store, at the saved position. `status` shows the time since each store's last pass ended.
