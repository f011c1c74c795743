# Polling before sleeping

**Problem.** On the development VM a socket round trip takes about 20 µs when both sides poll, and 100 to 135 µs when they sleep;
each sleep also costs the thread over 40 µs of CPU. A depth-1 write has four hand-offs and a target of 100 µs. But an idle
cluster must use no CPU, and the tests run on two cores.

[thread-pool.md](thread-pool.md#waiting) and [node-write-path.md](node-write-path.md#sleeping-and-polling) have the later changes to the rule below.

## Options

The workload is a chain of event loops with no disk: a client, a relay that forwards 4 KiB to three receivers, and a reply on the
second acknowledgement. Cores exclude the client. Each cell is one 1-second run on a machine that was also compiling.

| Workload | Never poll | Adaptive (chosen) | Always poll 200 µs, with `sched_yield` | The same without `sched_yield` |
|---|---|---|---|---|
| depth 1, Unix: median | 264 µs | 37 µs | 36 µs | 37 µs |
| depth 1, TCP: median | 111 µs | 84 µs | 57 µs | 53 µs |
| depth 256, TCP: writes/s (cores) | 170,000 (1.7) | 242,000 (2.6) | 271,000 (3.9) | 219,000 (3.7) |
| depth 256, Unix: writes/s (cores) | 233,000 (2.2) | 395,000 (3.7) | 289,000 (3.9) | 289,000 (3.9) |
| about 90 writes/s, Poisson: cores | 0.05 | 0.06 | 0.12 | 0.15 |
| about 1,700 writes/s, Poisson: cores | 0.51 | 0.59 | 1.38 | 1.31 |
| five loops on two cores, depth 1: median | 207 µs | 74 µs | 75 µs | 709 µs |
| five loops on two cores, depth 256: writes/s | 145,000 | 136,000 | 124,000 | 93,000 |
| the same two cores with two busy processes, depth 1: writes/s | 5,300 | 5,200 | 190 | 620 |

Each fixed policy fails somewhere. Polling without yielding keeps the core from the thread that would produce the event. Polling
with `sched_yield` gives a whole time slice to any unrelated busy process, which a sleeping thread would preempt.

## Decision

`SpinPolicy` polls with `sched_yield` for up to 200 µs, under two conditions:

- **Credit.** A wait of at most 200 µs earns 50 µs, whether the loop polled or slept, and a longer one costs 200 µs. Polling
  therefore continues only while four waits in five are short. A plain majority would poll after every request at a low rate,
  because the replies of the three replicas arrive close together.
- **No preemption.** A poll that took over 600 µs lost its core. Polling is then suspended for 32 times that long, at most 200 ms.

**Cost.** From somewhere between 2,000 and 20,000 requests/s, a loop occupies a whole core. Writes per core were the same with
and without polling (about 100,000).

## Depth 1 on a disk

The target is 1.3 times the mean of fio's three parallel synchronous writers. The kernel's block, io_uring and socket
tracepoints showed what one write consists of:

- Five wake-ups of about 50 µs: the gateway and a store twice each, and the client. The device takes longer than 200 µs.
- One write and **two** cache flushes. The shared virtio disk has no FUA, and the kernel issues one flush at a time. The first
  usually serves only the first store, so the quorum waits for the second.
- No write for the commit mark, and no io_uring worker for the journal. Both were wrong guesses.

The limit is therefore 1 ms while the loop's requests take 0.1 to 1 ms. It has a credit of its own, in which a failed poll
costs 1 ms, and it expires 10 ms after the last request.

Three alternating runs of 1.2 s on a 32-core VM, with a 256 MiB journal on ext4 without a file system journal. The only other
load was one store benchmark thread on tmpfs.

| Each walbd row adds to the one above | Mean, µs | Server cores |
|---|--:|--:|
| Limit of 200 µs | 580, 575, 605 | 1.0 |
| 1 ms in the stores | 438, 466, 456 | 3.4 |
| 1 ms in the gateway (built) | 440, 370, 391 | 4.0 |
| The client polls for 1 ms | 369, 346, 332 | 4.0 |
| No flusher | 336, 308, 327 | 4.0 |
| No walbd: one polling thread awaits the second of three 8 KiB writes, then pauses 50 µs | 254, 292, 330 | |
| The same with 4 KiB | 265, 260, 322 | |
| fio, three independent writers | 233, 232, 225 | |

The shared device alone takes 1.27 times fio's mean, and the request path adds about 50 µs, so the target is below this
machine's floor. The header block costs at most 10 µs. Two changes gained nothing over the fourth row: zeroing the checkpoint
log ahead of its writes (371, 376, 331), and a flush delay of 1 s (355, 328, 359). The former may matter on a journaling file
system.

**Cost.** Poisson writes to one volume, one 2-second run each:

| Writes/s | Limit of 200 µs: mean, µs (server cores) | Limit of 1 ms |
|--:|--:|--:|
| 100 | 771 (0.08) | 876 (0.09) |
| 500 | 747 (0.28) | 763 (0.28) |
| 1,500 | 557 (0.66) | 483 (1.81) |
| 5,000 | 604 (3.07) | 472 (3.89) |

### A source that is seldom ready

`disk-depth-1` regressed when a wait began to count as a hit only if [its source had been ready within 2 ms](node-write-path.md#sleeping-and-polling). The [deferred third copy](third-copy.md) is acknowledged
every 4 ms, and each such event cost the long limit 100 hits, although the wait was short. A short wait for such a source now costs 4. An idle 32-core EPYC, ext4, alternating steps of 1 s:

| | Depth 1: mean, ms | Server cores | Cores at 100, 500 and 1,500 Poisson writes/s |
|---|--:|--:|--:|
| Release 0.3, before and after the others | 0.40/0.42/0.38; 0.36/0.39/0.35 | 3.4 | |
| Every miss costs 100 | 0.54/0.59/0.55 | 1.3 | 0.2; 0.4; 0.8 |
| Every miss costs 8 | 0.38/0.34/0.37 | 3.5 | 0.2; 0.4; 2.2 |
| **A long wait costs 100, and a short one for such a source 4** | 0.36/0.42/0.42 | 3.1 | 0.2; 0.4; 0.9 |
| The same with 1 | 0.37/0.41/0.39 | 3.2 | |

A cost of 8 for every miss is slightly faster, but nearly triples the CPU time of a moderate load. A thread whose waits are long behaves as before, so an idle one does too.

## What the long limit costs at full load

A few alternating runs suggested that `write` had lost 5% per core since c130c08, but single runs vary by 8% with the
host's load. Running the builds at the same time, each with its own cluster, cancels most of that. The cells are ratios to
c130c08 with 95% intervals, over 16 to 24 rounds of 5 s.

| Build | Series | Writes/s | Per server core | Gateway CPU per write |
|---|--:|--:|--:|--:|
| Release | 1 | 0.99 ± 0.02 | 0.97 ± 0.02 | 1.10 |
| | 2 | 1.01 ± 0.02 | 0.99 ± 0.02 | 1.06 ± 0.03 |
| | 3 | 1.07 ± 0.02 | 1.02 ± 0.02 | 1.03 ± 0.04 |
| No split at a wait of 500 µs | 2 | 1.01 ± 0.01 | 0.98 ± 0.01 | 1.08 ± 0.03 |
| No long limit in the gateway | 2 | 1.01 ± 0.02 | 1.02 ± 0.02 | 0.97 ± 0.03 |
| Long limit only below 30% utilization | 3 | 1.05 ± 0.02 | 1.02 ± 0.02 | 0.99 ± 0.04 |

The series differ by more than their intervals. Over all 56 rounds the release is 1% slower per core and 2% faster in rate.
The gateway's long limit accounts for its extra CPU time, and stays because it saves about 65 µs at depth 1 on a disk. The
last variant was not kept: it gained nothing per core over the release, and lost 6% ± 3% on 200 volumes at depth 1.

## CPU per write on a saturated disk

Under the `disk-write` load, a profile gave 38% of a store's time to `io_uring_enter`, and 52% of the gateway's to `sendmsg`,
a third of which wakes the receiver. Two runs each; no variant was adopted.

| Variant | Writes/s | Gateway, µs per write | Each store, µs per write |
|---|--:|--:|--:|
| Limit of 200 µs | 42,500, 39,900 | 11.2, 11.7 | 16.4, 16.7 |
| Never poll | 38,200, 32,700 | 12.9, 14.4 | 12.1, 13.7 |
| The gateway always coalesces, for up to 1 ms | 40,500, 39,200 | 11.3, 12.3 | 16.2, 17.2 |
| One journal write in flight | 32,800, 34,100 | 12.0, 13.2 | 13.9, 14.1 |
