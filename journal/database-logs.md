# Databases' logs beside their checkpoints

## Problem

A client that the project was not tuned to wrote databases' logs beside bursts of 8 and 16 KiB pages, and measured a write p99 of 60 to 273 ms. The target is 20 ms. That client was not kept, so
the rows `tail-databases*` [rebuild the load with fio](../docs/benchmarking.md#databases). Its sizes and depths are guesses, and the rows measure the logs and the pages separately. On loop devices, release 0.4 gave the logs a p99 of 127 ms.

## Where the time goes

Eight checkpoints at depth 256 have 24 MiB outstanding. The loop devices took about 350 MiB/s during a burst, so by Little's law **a page waits for 70 ms on average, whatever the design**. Only the
logs' latency can fall, and its limit is that of an idle path, about 0.3 ms a write.

| A log's write waited for | Evidence, on loop devices before the change |
|---|---|
| Its own volume's pages. A volume may have 4 MiB uncommitted, so the writer sent the whole burst at once, and a volume's entries commit in order | A p99 of 127 to 144 ms, close to the pages' 165 to 204 |
| Other volumes' pages, in the sockets and the journals | 37 to 43 ms for a log on a volume of its own |
| A read. A write that enters a new block reads it first, so it passes those queues twice | With the change, a log's p99 of 17 ms is about twice the commits' 7 to 10 |

[The bulk window](bulk-fairness.md) did not apply, because it starts at requests of 64 KiB.

## Options

| Option | Result |
|---|---|
| Apply the bulk window from 8 KiB | Not built. Its target of 250 µs costs 30 to 45% of the rate, and the pages are themselves the small requests that activate it. |
| Let the smallest writes go first | Not built. PostgreSQL's log writes have the size of its pages. |
| Let sequential writes go first | Not built. A sorted checkpoint is sequential too. What marks a log is that it continues a write that has *completed*. |
| A base latency from a sliding minimum | Not built. It rises with the queue that it permits. |
| **A window that follows the commit latency, and a log's writes pass the entries that wait for it** | Chosen |

`CommitWindow` aims at 1.5 times the base latency plus 4 ms, with at least 32 blocks. A volume below either bound is not limited, which includes the fleet load. The base falls with any faster round. It
rises only after 0.8 s at the smallest window, so a path that has become slower has a low rate for that long.

`SequentialWriteTracker` exists only for a volume that has filled a window. It passes entries by the rule of the space gate, so overlapping writes keep their order. At most 64 blocks pass one waiting entry.

## Measurements

`bench/run --quick --duration 6`, two alternating runs on ten cores of a 32-core EPYC VM whose other cores were overloaded by compilers. Latencies are in ms. The pages' rate includes the pauses.

| | Log's p99 | Separate log's p99 | Pages' p99 | Pages, MiB/s |
|---|--:|--:|--:|--:|
| tmpfs, before | 26, 26 | 19, 21 | 73, 82 | 282, 278 |
| After | 22, 19 | 20, 18 | 102, 101 | 264, 269 |
| Loop devices, before | 144, 139 | 41, 43 | 192, 165 | 187, 202 |
| After | 27, 30 | 30, 34 | 194, 221 | 161, 191 |
| ext4, before | 207, 196 | 120, 64 | 261, 240 | 143, 156 |
| After | 38, 26 | 46, 26 | 459, 371 | 140, 137 |

On a 32-core EPYC VM that ran nothing else, three alternating runs of 5 s on loop devices, with both mechanisms switched off and on in one binary:

| | Log's p99 | Separate log's p99 | Pages' p99 | Pages, MiB/s |
|---|--:|--:|--:|--:|
| Off | 32, 39, 28 | 13, 16, 16 | 44, 69, 49 | 336, 326, 343 |
| On | 14, 10, 12 | 12, 10, 11 | 135, 59, 50 | 301, 348, 335 |

In the simulator, on a link of 64 MiB/s, a log's longest write takes 126 ms without the window, 68 ms with the window but without passing, and under 25 ms with both.

## What it costs, and what remains

- The pages lose up to 14% of their rate. Their p99 rose by up to three quarters, and threefold in one run.
- A latency that keeps alternating [holds the window near its minimum](bugs/varying_latency_limits_write_rate.md).
- A log's write can be answered before an earlier, larger write that it overlaps, once the overlapped part of that write is numbered. The blocks still get both in order.
  On NBD, a resend of the larger write after a gateway restart then replaces the log's, which [the guarantees](../docs/guarantees.md#resubmitted-writes) permit.
- A volume starts with the full window, so the first burst after an attach still fills the queues once.
- Only a write of less than 64 KiB passes, and the tracker follows eight logs in a volume. Other writes wait in the writer for as long as they waited in the path before.
- The read of a log's next block could be made ahead of time. That was not built.
