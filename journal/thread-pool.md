# When loops share a thread

A store now has [shards](shards.md) on fixed threads in place of this pool.

## Problem

A store now has [five loops](device-threads.md), and a gateway up to eight. Fixed threads that all poll would take 15 cores of three
nodes at any load, and threads that sleep pay a wake-up for each hand-off. [The first pool](gateway-threads.md#how-many-threads) had
22 constants with its polling rules, and needed request latencies that a store's loops do not have.

The figures are single steps of the fleet load, as [there](device-threads.md#problem). Rows are comparable only within a table.

## Threads

| Rule | Result |
|---|---|
| Split above 85% utilization in 5 ms | A preempted thread looks busy, so it splits, which preempts more threads. On 24 cores the cluster had about 38 threads and saturated at 100,000 writes/s. With 23 it reached 173,000. |
| Split when long rounds take half of 20 ms, less the time without a core | Four or five threads a gateway. The p99 at 110,000 writes/s was 1.85 ms, against 0.77 with three. |
| The same at 80%, with threads packed to 85% | The best above 130,000 writes/s (1.2 to 1.9 ms), but 1.2 to 1.5 ms at 70,000 and 80,000. A request passes three to five rounds of a shared thread. |
| Split at 15%, pack to 55% | 0.44 ms at 45,000 writes/s on 18 cores, and 1.4 ms at 100,000, where the machine is full. |
| **Split at 30% and pack to 70% while cores are idle, and otherwise at 80% and 90%** | 0.49, 0.65, 0.63 and 0.80 ms at 25,000, 45,000, 70,000 and 100,000 writes/s, on 8, 12, 20 and 27 cores. While the host withheld CPU time: 0.66, 0.74, 2.65 and 3.33 ms. |

No fixed threshold suits both a full machine and an empty one, so the pool reads the number of runnable threads from
`/proc/loadavg`. The last row was measured with margins one core smaller, and a split at 90% on a full machine.

A thread gives loops to threads with spare capacity before it takes an unused one, and loops move back one by one. Halving and
merging whole threads can leave each half idle.

## Waiting

| While events are frequent | Cores at 25,000 writes/s | Mean, ms | p99, ms | p99 at 110,000, ms |
|---|--:|--:|--:|--:|
| Poll (kept) | 6.9 | 0.22 | 0.62 | 0.77 |
| Sleep until an event | 6.6 | 0.35 | 0.87 | 1.95 |
| Sleep 50 µs whatever arrives | 4.9 | 0.31 | 0.71 | 2.04 |

Only the timer meets the target of five cores. Commit 6fabb0a uses it when one thread serves many independent clients, and polls
otherwise. On the next VM that gave 5.5 to 8.7 cores and a p99 of 0.9 ms or more at 25,000 writes/s: the longer rounds made the nodes
split, and both threads then polled. It was dropped, so that target is missed: `bench/run` gave 9.8 cores, against 7.0 for release 0.1.

One polling limit of 1 ms, kept while 99 waits in 100 end within it, was simpler than [two](adaptive-polling.md). But after the host had
withheld CPU time, sleeping threads took over 1 ms to wake and never earned it again, in four runs of nine. Both limits stay. The long one
no longer depends on request latencies.

For 10 µs after a poll, a thread delivers messages between its loops without polling again. A depth-1 write took 79, 57 and 59 µs with
that, 75, 61 and 68 µs without, and 56, 61 and 52 µs before the store had several loops.
