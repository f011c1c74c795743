# Polling before sleeping

**Problem.** On the development VM a socket round trip takes about 20 µs when both sides poll, and 100 to 135 µs when they sleep;
each sleep also costs the thread over 40 µs of CPU. A depth-1 write has four hand-offs and a target of 100 µs. But an idle
cluster must use no CPU, and the tests run on two cores.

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
and without polling (about 100,000). Waits for a disk with a latency above 200 µs are not polled.

## Depth 1 on a disk

The target is 1.3 times the mean of fio's three parallel synchronous writers, and walbd takes 2.0 to
2.7 times as long. To divide the difference, a single-threaded program submitted three synchronous
8 KiB writes at once and waited for the second, with and without a flusher's random writes every
100 ms. The three files share one virtio disk, and the load average was 5 to 19.

| What | Mean, µs |
|---|--:|
| fio, three independent writers | 249 to 326 |
| The program | 287 to 344 |
| The program, with the flusher's writes | 322 to 374 |
| walbd, polling for 1 ms | 510, 551 |
| walbd | 496 to 714 |

With no network and no engine, the shared device already takes about 1.2 times fio's figure, because
the three writes arrive together. The polling path adds 50 µs, so the target is below this machine's
floor. Polling through the device's latency saves about 130 µs of wake-ups, but would hold four cores
for 2,000 writes/s, and is not done. About 130 µs remain, which include the flushers' syncs and
checkpoints; they were not measured separately.
