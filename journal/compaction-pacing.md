# A full node at 150,000 writes/s

**Problem.** [A node with 200 volumes of 100 GiB](full-node.md) is to hold 150,000 writes/s for 30 minutes, with a p99.5 of 1 ms and no stall above 50 ms.
`full-node-sustained` measures that in steps of a minute. **The node holds the rate, and misses the latency.** No run below lasted longer than two minutes.

## Where the time goes

One run of 50 s before any change, on six cores of a busy EPYC VM with 2.4 cores of steal. Each profile sample is assigned by its call stack.

| Work | Share of the six cores | µs a write |
|---|--:|--:|
| Polling for events | 29% | 11.0 |
| Sending replies, which on loopback includes the client's receive path | 24% | 9.1 |
| Handling requests | 17% | 6.4 |
| Receiving and decrypting | 10% | 3.7 |
| The tmpfs file: journal, checkpoints and checksum pages | 7% | 2.6 |
| The test device | 6% | 2.4 |
| Flusher and checkpoints | 5% | 2.0 |
| Loading checksum pages for reads | 2% | 0.7 |
| Compactions and full checkpoints, without their I/O | 1% | 0.4 |

| | Limit | Measured on an idle VM |
|---|---|---|
| Cores | 2.0, from the closed loop's 13.4 µs a write | 6, with polling |
| Median | 0.06 ms, as with volumes of 32 MiB at this rate | 0.08 to 0.13 ms |
| Tail | A p99.5 of 0.5 ms, likewise | A p99 of 6.0 and 77 ms, with the profiler attached and no warm-up |

Compactions are therefore little work, but it came in bursts: the eight shards compacted at about the same time, each as fast as its thread allowed. The busiest volume
needs 11,000 requests/s at depth 8, so it builds a backlog whenever its latency exceeds 0.7 ms. On the busy VM each compaction lasted about 7 s, and that backlog reached 1 to 1.9 s.
On the idle VM it reached 0.3 s once in two runs of 50 s.

Between compactions, the slowest request of 100 ms still took 3 to 10 ms. Loop iterations above 0.4 ms took 7 to 16% of the threads' time. They held about half of the samples in the flusher's
prefetches and in the test device, but most of their time went to queued requests.

## Options

The figures are the p99.5 of each step, in ms. Two nodes ran at once on the halves of a 32-core VM, whose cores waited 9 to 26 s for the host in each run. That noise is as large as the effects.

| Compaction, 16 steps of 5 s | First pair | With the halves exchanged | Median | Steps below 5 ms |
|---|---|---|--:|--:|
| At full speed | 5.7, 22, 118, 25, 9.0, 14, 18, 20 | 28, 14, 44, 7.8, 39, 54, 43, 36 | 24 | 0 |
| **One page in 250 µs** (chosen) | 79, 29, 68, 3.2, 3.3, 4.0, 17, 1.3 | 11, 43, 22, 4.5, 5.6, 3.1, 27, 23 | 14 | 6 |

Both rows had the first two changes of the next table. Without those, two runs of 50 s each on an idle VM gave a p99 of 77 and 6.0 ms at full speed, and 7.2 and 7.4 ms with pacing. The gain is small, and not beyond doubt.
No step of these runs had a stall above 41 ms.

`CompactionPacer` delays a page only while the compaction is ahead of the checkpoint log's growth, so a slow device or a higher rate gets the full speed again. So does a requested full checkpoint.
The cost is that a crash more often finds a compaction running, and recovery then reads up to twice the log. That was not timed.

| The flusher, 12 steps of 2 s | Median | Range | Overloaded, 1,000 writes/s | Commit |
|---|--:|--:|--:|---|
| Unchanged | 26 | 3.8 to 119 | | |
| The test device completes a write in the next iteration, as a drive does | 29 | 2.3 to 247 | 307 to 343 | d597e5cc, reverted |
| The same, and a round's steps grow only as it falls behind | 47 | 3.5 to 95 | 323 to 349 | 94d54c00, reverted |
| Both, and rounds five times as frequent | 50 | 5.1 to 109 | | |
| Both, and a minimum step of 40 units | 41 | 3.9 to 138 | | |
| All four | 56 | 5.2 to 304 | 307 to 345 | |

The guess was that a step's own duration lengthens the next step, so that a round takes its thread in a burst. Removing that feedback did not lower the tail.

## What stands in the way

- The cause of the tail between compactions is not known. Two of the six threads run two shards, and each read of a cold extent touches a new page of memory, which the hypervisor has to provide. Neither was tested alone.
- The first second after a restart has a stall of 0.4 to 0.7 s, which includes the client's reconnection and 200 attaches. The row's warm-up leaves it out.
- Resident memory was 5.8 and 9.0 GiB after one and two minutes. It grows with the extents that are read, up to [20.5 GiB](full-node.md#memory-over-a-long-run).

The earlier run that timed out after 13 minutes had 0.26 cores at nice 19, for 46,000 requests/s that need at least 0.6. That starvation explains the timeout, but was not repeated. A run of two
minutes at normal priority, which included the scrub, had no timeout and no move.

## The fleet load after a snapshot

`snapshot-hosts` with volumes of 20 MiB, on ten cores of the busy VM, reached 0.57 of its control. A replica write took 41 µs of the nodes instead of 22:

| µs a replica write | Control | After the snapshots |
|---|--:|--:|
| Copies of data | 3.8 | 6.8 |
| Other kernel time. The growth is mostly page faults and lookups in tmpfs | 6.7 | 15.7 |
| Other user time. No function has more than 0.5 µs of the growth | 8.1 | 16.4 |
| Polling | 3.0 | 2.2 |

The target of 0.7 allows 31 µs. Each replica writes an index page in each round, so larger rounds were tried, alternately on one cluster whose snapshots were deleted after each step:

| Thousands of requests/s | Steps |
|---|---|
| Control | 89, 112, 124, 67 |
| Unchanged | 75, 81, 75, 64 |
| A replica that preserves blocks counts as 8 in a round's minimum size (1a2add33, reverted) | 76, 94, 73, 65 |
| As 32 | 73, 86, 72, 49 |

Larger rounds gained nothing. With the deletions the ratio was 0.60 to 0.96. Without them, twelve successive steps fell from about 85 to 33, beside a control of 100.
That suggests the first use of memory as the largest cost on tmpfs, but a cost that grows with the number of snapshots was not ruled out.
