# One volume's rate: sends on several threads

## Problem

`vhost-one-volume` did 178,000 writes/s in release 0.4 and 199,000 in release 0.3, against a target of 300,000. A volume has one gateway thread and one shard on each store.

## Where the time goes

The saturated gateway thread of release 0.4, at 102,000 unencrypted writes/s on a 32-core EPYC VM whose other cores were compiling:

| Part | Share |
|---|--:|
| The kernel zeroes the pages of the three sockets' buffers (`post_alloc_hook`) | 44% |
| It copies the data into them | 7% |
| The copy out of guest memory | 8% |
| CRC32C | 2% |
| The largest function of walbd | 0.5% |

So the front end and the writer are not the limit. If the sends cost the thread nothing, it would do about three times as much.

**The regression was not found.** Release 0.3 gave 73,000 in the same series, and the same binary varied by 40% between runs on an idle machine. Its stores used up to three threads for one volume, where
a shard has one. That is the likely cause, and it was not shown.

## The design, which is not in the product

**Commit d7a37148 has it, and the next commit reverts it.** It gains only for one encrypted volume that saturates its thread. Its final form had run neither in a gateway nor under ThreadSanitizer, and it changes
which thread encrypts for an unsplit store. It needs those tests before it returns.

`SendWorkerPool` has three threads that encrypt and send queues above 16 KiB. A stream has one job at a time, so its bytes keep their order, and the loop executes a job that no thread has claimed after 200 µs.
A gateway's `LoopScheduler` enables the pool for a loop above 85% utilization while three cores are idle. It disables the pool below 40%, or when no core is idle. The small jobs of
[an unsplit store](unsplit-store.md) use the same code, so its worker now also encrypts them. That was not timed.

Three alternating runs of 2.5 s on a 32-core EPYC VM that ran nothing else, with tmpfs and `--quick`. The pool was switched off and on in one binary, together with the [commit window](database-logs.md). Cells are thousands of writes/s.

| | Off | On | For each core: off; on |
|---|--:|--:|--:|
| `vhost-one-volume-tls` | 81, 85, 80 | 105, 127, 115 | 20, 21, 20; 18, 21, 20 |
| `vhost-one-volume`, with the pool for unencrypted sends too | 132, 126, 179 | 123, 117, 155 | 32, 31, 43; 24, 22, 29 |

The guess was that the unencrypted row would gain most, because the kernel's share is largest there. It lost 6 to 13%, so **the pool takes only encrypted sends**, which all connections between hosts are. One run each of
the unencrypted `sequential`, `read` and `write` had gained 9%, 14% and 65%. That was not repeated, and those rows no longer use the pool.

## What stands in the way

The target is missed. With the pool, a profile of the unencrypted row shows the gateway's threads mostly polling, and each store's one thread as the limit: 29% of it is the kernel's copy routine (`_copy_to_iter`),
which serves its socket reads and its tmpfs writes. More needs fewer copies in a store, or one replica on several threads.

Not built: `MSG_ZEROCOPY`, which copies anyway on loopback and could not be measured here.
