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
- Batches are 128 KiB beside clients, and 512 KiB otherwise.
- A replay is exempt from the rate: one that is slower than the writes ends in a resync, and a replaying member may be needed for the quorum at any moment.

## Finding the volumes without a quorum

The target decides, so that no message of the write path changes. A stalled commit seq alone is not enough: an overloaded cluster stalls too, and an unlimited copy would
make that worse. So the target then asks its peers whether they have the next entry (`replica/quorum_monitor.h`).

Two mistakes, both found by scenarios:

- On a link of 1 MiB/s, a probe timed out behind the copy's own data. The copy restarted as urgent and lost 6 s of batches in flight. A probe without a waiting write now has 3 s, and
  the interval between restarts doubles.
- That long probe then delayed the short one by 3 s when a peer was paused. A waiting write now cancels it.

