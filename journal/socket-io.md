# Socket I/O: epoll and direct system calls

**Problem.** A client write crosses four connections, and the whole budget is 20 µs of CPU. The plan was to run sockets on
io_uring, on the guess that batching system calls and multishot receive would be clearly cheaper.

All figures are from a 32-core AMD EPYC VM (Linux 7.3) that was also compiling. Runs vary by up to 40%.

## Options

A single-threaded server received 4,160-byte requests and sent 64-byte replies. Microseconds per request; three alternating
runs where three values are given.

| Server | TCP, 200 connections, depth 1 | Unix, 200 connections, depth 1 | TCP, 4 connections, depth 16 | TCP round trip, polling |
|---|---|---|---|---|
| epoll, `recv`, `send` | 10.6, 12.8, 11.9 | 6.2, 7.7, 7.0 | 1.0 | 23, 20, 22 |
| io_uring multishot poll, `recv`, `send` | 13.9, 11.5, 12.5 | 6.9, 6.7, 8.2 | 1.0 | 14, 14, 21 |
| io_uring multishot poll, `recv`, batched send submissions | 9.9, 12.3, 14.2 | 8.1, 7.5, 6.7 | 1.3 | 24, 23, 13 |
| io_uring multishot receive into provided buffers, batched send submissions | 10.8, 12.7, 17.7 | 6.1, 6.4, 5.8 | 2.0 | 25, 21, 25 |

The guess was wrong: no option wins outside the noise. Two other things matter much more: messages per call (1 µs against
12 µs), and Unix sockets instead of loopback TCP (7 µs against 12 µs).

## Decision

epoll, level-triggered, because it is the simplest of equals and behaves better in failures:

- An io_uring request holds a reference to its socket, and a killed process's ring is torn down later. With a multishot poll,
  the socket was still open after `waitpid` in 20 of 20 kills, and the peer saw the close after 7.5 ms. With epoll it was 0 of
  20, and 0.7 ms. A quick restart would have found its own address in use.
- The kernel never holds a buffer between calls, so destroying a stream or moving it to another thread is synchronous.
- The receiver chooses the address, so a message is contiguous without a second copy.
- One `recv` per ready stream per iteration is fair with no ready list.
- Only a loop with a disk creates a ring. An unprivileged user with the default 8 MiB locked-memory limit opened 300 of them.

## Buffers

All streams of a loop receive into shared 256 KiB chunks, and the lowest unreferenced chunk is reused first. An idle stream
holds no buffer: 19,900 of them used 590 bytes each. The cost is that one retained slice pins its chunk.
A message above 96 KiB gets an allocation of its own, with
4 KiB of slack so that the next header arrives with it and the next large message is received in place.

## Large messages

A chain of one client, one relay and three receivers, with 1 MiB messages at depth 8, first ran at 290 MiB/s over TCP.

| Change | MiB/s |
|---|---|
| none (glibc returns each large buffer to the kernel and faults it in again) | 264 (TCP), 405 (Unix) |
| glibc with `mmap_threshold` 32 MiB and `trim_threshold` 256 MiB | 719, 1,307 |
| jemalloc | 672, 1,499 |
| tcmalloc | 658, 1,400 |
| mimalloc | 556, 1,285 |
| jemalloc, TCP with the machine's default congestion control, BBR | 542, 590, 778 |
| jemalloc, TCP with Reno | 1,186, 826, 1,293 |
| jemalloc, TCP with Reno and fixed 2 MiB socket buffers | 955, 941, 870 |

The executable links jemalloc, which needs no tuning for this and still returns unused memory. BBR paces with timers even on loopback,
so loopback connections select Reno. Socket buffers stay auto-tuned. With 4 KiB messages none of these changes was
distinguishable from noise.
