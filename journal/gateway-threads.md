# How connections reach a volume's thread

## Problem

A volume has one writer, and buffers have non-atomic reference counts, so all of a volume's
connections must be on one thread. But the volume's name is known only at the end of the NBD
handshake, and `NBD_OPT_GO` must be able to fail with a message and let the handshake continue.

## Options

None of the rejected options was built.

| Option | Why not |
|---|---|
| Leave a connection on the thread that accepted it, and pass requests to the writer's thread | Two cross-thread messages per request, and shared buffers |
| Hash the volume name to a thread | 8 volumes on 4 threads are spread evenly in under 4% of cases, and the busiest thread sets the rate |
| Move the socket when `GO` arrives, and attach there | A refused `GO` has to move the socket and the handshake state back |
| Attach first, then move the socket | Chosen |

## Decision

One loop accepts, negotiates and talks to etcd. `GO` asks the least loaded thread to attach and gets
a handle that keeps the session alive. Only then does the socket move, with its unread and unsent
bytes. Destroying the handle cancels the attach, which covers a client that gives up while the
volume has no quorum. The handshake knows only `ExportProvider`, and the export knows only
`ExportConnection`, so another front end needs neither changed.

Every `GO` asks the catalog first, so that it sees a resized or re-created volume. Only when etcd
fails or takes over 250 ms does it use the layout of the attached volume. An attached volume is
closed as deleted only on the evidence of a tombstone: a missing record may mean that etcd has lost
its data.

## How many threads

This was release 0.1's pool. [thread-pool.md](thread-pool.md) has its replacement.

No fixed count suits every load. Deep writes to 8 volumes fit on one thread, and four threads spent
another core on polling for them. Reads and shallow connections saturate four.

| Option | Result |
|---|---|
| Move a volume between loops | Not built. Its buffers, timers and client sockets belong to the loop, and its exchanges to that loop's connections, so a move is a drain and a new attach. |
| Let any thread take any ready loop, from one shared epoll | Not built. It adds a nested wake-up and a system call to every iteration. |
| Keep the loops, and move them between threads | Chosen: `LoopPool`. A loop has no thread affinity, so a move is two vector operations. |

The first idea for the signal was utilization. It is useless: with batching, a thread is nearly
always busy, whatever the load. The pool instead computes how long an event waits for the thread (the
sum of the squared round times, over twice the elapsed time) and compares that with the latency of
the requests. A thread splits when the wait exceeds an eighth of it for 15 ms. On one thread the
ratio was 0.05 to 0.15 for deep writes, 0.12 for reads and 0.25 for 200 shallow volumes. The first
version split after a single 10 ms period, and hardly ever merged again.

A thread whose requests take over 600 µs anyway does not poll. It sleeps for a twelfth of that
latency without waiting on its sockets, so no sender pays for waking it.

Runs of 2 s on a quiet 32-core VM with tmpfs. Rates vary by 12%; the cores are steadier.

| Gateway | 8 volumes at depth 32: writes/s (gateway cores) | 200 volumes at depth 1 |
|---|--:|--:|
| 4 fixed threads | 170,000, 177,000 (2.2) | 126,000 (4.0) |
| 8 loops in a pool | 186,000, 202,000, 190,000 (1.8) | 102,000, 111,000, 109,000 (3.9) |
| The same, sleeping for 1/12 of the latency (chosen) | 183,000, 173,000, 160,000 (1.55) | 103,000, 109,000, 99,000 (3.2) |
| The same, 1/6 | 188,000, 189,000, 199,000 (1.6) | 100,000, 115,000, 99,000 (3.0) |
| The same, splitting only at half of the latency | 181,000, 193,000, 181,000, 172,000 (1.2) | |
| 1 loop | 189,000, 161,000, 190,000 (1.0) | |

A threshold of one half gives the most writes per core, but would leave the 200 volumes on one
saturated thread. Eight loops cost more than one even on one thread, because each has its own store
connections and so smaller batches; the stores pay for that too, about 10% at depth 1. Polling
several loops adds about 5 µs to a depth-1 write. The pool is kept because one default now serves
every row: reads went from 842,000/s with the old default to 1,337,000.

That polling made a depth-1 write 11 µs slower than [the baseline](baseline.md). While one loop has all
the work, a thread now polls the others only every 50 µs. Median latency in six alternating runs of 1 s on
a noisy VM, in µs:

| Baseline | Poll every loop | Poll the busy loop |
|--:|--:|--:|
| 44, 52, 37, 44, 58, 56 | 56, 64, 57, 65, 68, 58 | 55, 48, 57, 47, 59, 49 |

Five earlier runs had compared means, and their noise hid the difference: 50 to 87, 59 to 91, and 51 to 74.

The ratio had a blind spot, which no row of the suite showed. With 64 MiB of reads in flight, the
latency is 100 ms, mostly in the socket buffers of the saturated gateway thread itself, so no wait
reached an eighth of it. 1 MiB sequential reads of 8 volumes ran on one thread, at 529, 675 and
882 MiB/s. A thread now also splits when the wait exceeds 500 µs, and the same runs gave 3,171, 3,188
and 2,928 MiB/s. `sequential-read` is now a row.

## Cost per request

With a stream and a volume that do nothing, batches of 32 requests of 4 KiB, and a busy machine, the
NBD layer took 80 to 120 ns per write and 100 to 150 ns per read, with no allocation once the request
table had grown. A callback holds a pointer and an index into that table, which fits the inline
storage of `std::move_only_function`. The same table gives the slow-request log its oldest request,
from one timer per busy connection.

`NBD_CMD_FLAG_NO_HOLE` does not write blocks of zeros. Its purpose is that later writes cannot run
out of space, which placement already ensures unless the operator overcommits, and writing them
would cost three copies and the journal space for every block that a guest zeroes.
