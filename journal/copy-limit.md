# What limits a store on tmpfs

**Problem.** Four rows stayed below their targets: writes per core, encrypted writes, one volume through
vhost-user, and sequential writes. In each, the three store threads are saturated, and writes into
tmpfs take 40 to 50% of their time. The guess was that this path is the limit, and that avoiding it
would meet all four.

## Options

Three alternating runs of 2 s on an idle 32-core VM, with a 512 MiB journal. The first three variants
are environment switches in commit b631607.

| Variant | 4 KiB writes/s, thousands | Per core, thousands | 1 MiB sequential, MiB/s |
|---|--:|--:|--:|
| System calls on the store's thread (kept) | 164, 172, 179 | 37, 39, 41 | 1,026, 1,000, 1,142 |
| Flusher writes on io_uring's workers | 173, 160, 185 | 28, 26, 28 | 1,047, 996, 1,094 |
| The file's pages collapsed into huge pages | 179, 174, 173 | 37, 41, 38 | 939, 860, 1,114 |
| Non-temporal stores into a mapping of the file | 278, 208, 211 | 47, 42, 40 | 1,396, 1,001, 918 |
| Prefetching payloads and dirty map slots | 170, 166, 178 | 37, 38, 39 | |
| Link-time optimization | 173, 180, 163 | 40, 39, 36 | |
| Socket buffers of 256 KiB | | | 849, 945, 792 |
| Gateway threads that split at twice the wait | 166, 187, 158 | 37, 42, 39 | |

| Row, thousands of writes/s | System calls | Mapping |
|---|--:|--:|
| Encrypted | 146, 106, 135 | 182, 143, 157 |
| One volume through vhost-user | 176, 187, 192 | 290, 214, 192 |
| 200 volumes at depth 1 | 125, 116, 103 | 134, 123, 117 |

## The guess was mostly wrong

The mapping removes the kernel from the device path altogether, so it bounds what any work on that path
can gain. In the median it adds 23% to the rate, 7% per core, and nothing to sequential writes. Of the
four targets it meets only the encrypted one.

On a machine that was also compiling, huge pages had seemed to add a third to 4 KiB writes and a half
to sequential ones. Neither gain appeared on the idle VM. Each collapse also took 10 ms on the busy one.

What remains is moving the bytes. `walbd_unit_costs` copies between regions that no cache holds:

| Threads | µs per 4 KiB | GB/s |
|--:|--:|--:|
| 1 | 0.53, 0.53, 0.55 | 7.6 |
| 16 together | 0.19, 0.15, 0.16 | 25 |

The client, the gateway and three stores copy each block 14 times. At 0.16 µs each, that allows
1,750 MiB/s for the whole machine when no copy hits a cache. Four stores a node gave 1,486, 1,596 and
1,752 MiB/s beside those measurements, and two stores a node about the same (1,570, 1,592 and 1,061 on
another VM). Copies and checksums were 56 to 59% of both the stores' and the gateway's time. So with
all three replicas on one machine, its memory bandwidth keeps this design below the target of 2,000 MiB/s.
Ceph, which has no gateway, reached 2,296 MiB/s on 17 cores of a VM of the same type.

Writing large requests straight to the block region would save three of the 14 copies. It was not built,
because replay, truncation and the repair of torn blocks all rely on every write being in the journal.

## A thread for the copies

A disk copies by DMA, beside the store's thread. io_uring's workers had gained nothing as a substitute, so
commit 27def42 tries one dedicated thread with batched hand-offs. One is enough: writes to a tmpfs file hold its
inode lock. Two alternating runs of 2 s on a slower VM, with the rate per server core in parentheses:

| Variant | 4 KiB, thousands of writes/s | 200 volumes at depth 1, thousands | 1 MiB sequential, MiB/s |
|---|--:|--:|--:|
| The store's thread (kept) | 105, 111 (25, 28) | 65, 68 (12, 11) | 706, 600 (160, 139) |
| A second thread | 126, 132 (20, 21) | 94, 92 (12, 11) | 926, 978 (123, 131) |
| The same, and the store sleeps 50 µs instead of polling | 131, 111 (24, 20) | 92, 85 (12, 11) | 1,045, 950 (136, 125) |

A first version gave journal writes strict priority, and 152,000 to 175,000 writes/s. That was not a steady
state: the flusher starved, and the journals filled to 60% within the run.

So these copies are what limits one store in the last two columns, by about 40%. A second store on the node
gains as much with no new code, and a disk would not use the thread. It is not kept.

## Reads per core

Less polling does not help either. With four stores a node:

| Variant | Reads/s, thousands | Per core, thousands |
|---|--:|--:|
| Poll for 200 µs (kept) | 1,272, 1,270, 1,264 | 64, 64, 64 |
| Poll for 25 µs | 676, 621, 605 | 57, 57, 57 |
| Gateway threads that split at twice the wait | 1,158, 1,005, 740 | 65, 64, 59 |
| Two stores a node | 837, 846, 891 | 70, 68, 68 |

With 256 reads in flight, a million a second leaves 256 µs for each. A thread then either polls between
small batches or pays for a wake-up per batch. The same code passes 100,000 per core with deeper queues.

## Decision

None of the variants is kept. Only the mapping and the second thread gain, and a disk would get none of that.
The mapping also turns a full tmpfs into SIGBUS, and counts the whole file in the process's resident memory.
