# The fleet load on block devices

**Problem.** `loop-hosts-p99` reached 31,000 writes/s at a p99 of 1 ms. The same load on tmpfs reached 106,000, and fio got 104,000 from the same loop devices. The target is 80,000.

## Method

An instrumented build read its variants from a shared file, and one cluster alternated them in steps of 2 s, on an idle 32-core EPYC VM with Linux 7.3. The loop devices had the row's sizes. The disk, virtio under ext4, had
volumes of 8 MiB and journals of 512 MiB, and all three nodes shared it. The journals had not wrapped ten times. The nodes timed each entry, and the kernel's block tracepoints divided the journal writes of one
device. Slashes and semicolons separate steps.

## Where the time goes

Both devices have a volatile cache and no FUA, so a journal write is a data write and a cache flush. The kernel delays that flush until no other synchronous write is transferring its data. Cells are µs. The slowest 1% is the mean of those
requests. The indented parts come from a trace of 0.5 s, whose slowest 1% are those of the journal writes and exclude the stalls of the node's own threads.

| | Loop, 40,000 writes/s: typical | Slowest 1% | Loop, 80,000: typical | Slowest 1% | Disk, 10,000: typical | Slowest 1% |
|---|--:|--:|--:|--:|--:|--:|
| Waiting for a journal slot | 53 | 1,850 | 151 | 3,680 | 738 | 3,235 |
| The journal write | 181 | 1,046 | 339 | 7,316 | 1,511 | 4,179 |
| – its data | 79 | 258 | 123 | 412 | | |
| – waiting for other shards' data, or for the previous flush | 47 | 190 | 81 | 256 | | |
| – the cache flush | 74 | 232 | 108 | 556 | | |
| Both, with the flusher paused | 190/207 | | 423 | | 633 | |
| Both, without cache flushes | 90/111 | | 197 | | 532 | |
| **The client's p50 and p99** | 420 | 1,490 | 850 | 3,080 | 2,570 | 6,650 |

| Cores, from a profile of 1 s | Loop, 40,000 | Loop, 80,000 | Disk, 10,000 |
|---|--:|--:|--:|
| Nodes: computing | 3.0 | 4.3 | 1.2 |
| Nodes: sending and receiving | 1.9 | 3.5 | 0.6 |
| Nodes: submitting to the device | 1.7 | 2.3 | 0.7 |
| Nodes: polling | 5.2 | 3.5 | 2.4 |
| The driver's threads, for three devices | 2.4 | 2.7 | 0.4 |
| Gateways; load generator. Both include polling | 7.9; 4.1 | 9.8; 4.1 | 4.0; 3.3 |
| Idle | 5.9 | 2.2 | 14.5 |

## The limit

fio's 104,000 writes/s use journal writes of 128 KiB and a queue of 128, so they say nothing about latency. The limit below is fio with the shape of a store on each of three devices: eight streams of synchronous
writes, with random 4 KiB writes and reads beside them, all with Poisson arrivals. fio's threads sleep, and the machine is otherwise idle. Cells are the p50 and p99 of one journal write, in µs.

| Writes/s | fio | walbd |
|---|--:|--:|
| Loop, 40,000 | 246 and 667; 257 and 741 | 145 and 582; 158 and 755; 172 and 1,068 |
| Loop, 80,000 | 342 and 815; 321 and 765. Its random writes reached only 71,000 and 76,000 | 266 and 1,511; 291 and 1,797; 317 and 2,138 |
| Disk, 2,000 | 207 and 536 | 449 and 3,297, on another VM |
| Disk, 8,000 | 317 and 905 | 692 and 2,138; 692 and 2,542 |

**On loop devices the target is beyond the device.** At 80,000 writes/s, one bare journal write has a p99 of 0.8 ms. A client's write also waits for a slot, for the slower of two nodes, and for four sockets, which alone
take 0.4 ms or more at the p99 on tmpfs. The driver has one worker for a device, and completes each request in `ksoftirqd`: the two take 0.8 cores a device at that rate. The worker slept 6,200 times a second on each
device at 50,000 writes/s, counting all unbound kernel workers, and took 36 µs to wake. The cache flush itself does nothing on tmpfs, so its 74 to 108 µs are wakeups and queueing.

**On the disk, walbd's journal write takes twice as long as fio's, and the cause was not found.** `disk-hosts-p99` has no rate at 1 ms there: the client's p99 was 3.2 ms at 2,000 writes/s, 3.2 to 11.3 ms between 5,000 and 10,000, and 11.6 ms at 15,000.
The closed loop reached 28,000 writes/s for three replicas on the one disk. These are short steps, not the row's steady state.

## Options

Cells are the client's p50 and p99 in ms, one pair for each step. The host's contention changed within a series, so only neighboring steps compare well. Three steps with more than six cores of steal time are left out. A p99 of
hundreds of milliseconds is a backlog.

| First series | Loop, 40,000 | Loop, 80,000 | Disk, 10,000 |
|---|--:|--:|--:|
| Unchanged | 0.46, 2.1; 0.36, 0.97 | 1.6, 700; 0.90, 5.8 | 2.6, 6.7; 1.6, 4.0 |
| One journal write for each shard | 0.40, 1.6; 0.35, 0.91 | 0.84, 981 | 2.8, 7.2 |
| 16 for each shard | 0.34, 1.1; 0.35, 1.5 | 2.0, 497 | 4.0, 15 |
| A plain write, then `fdatasync` | 1.7, 5.4 (2.3 cores stolen) | 3.2, 935 (2.1 stolen) | 3.2, 7.7 |
| A flusher's window of at least 8 | 0.42, 1.1; 0.43, 1.5 | 1.2, 394 | 3.0, 22 |
| The third copy without its delay | 0.37, 1.3; 0.34, 1.1 | 1.1, 449 | 3.1, 19 |
| Nodes always poll | 0.50, 3.9 | 0.88, 3.7, on four threads | 3.2, 7.8 |
| Nodes never poll | 0.88, 3.8 | 1.3, 310 | |
| Two threads a node | 0.65, 103 | 4.4, 789 | |
| *The flusher paused* | 0.34, 2.7; 0.40, 2.2 | 1.6, 211 | 0.84, 4.6 |
| *No cache flushes, as on a drive with power-loss protection* | 0.22, 0.80; 0.28, 1.7 | 0.46, 1.5 | 0.69, 3.0 |

The last two rows are no designs, and only bound what a design could gain. **The first guess, that the polling is the waste, was wrong:** it takes cores that are idle anyway, and without it the median doubles. More slots remove
the wait for a slot, and lose more than that at a high rate, because each further write delays the flush of all others.

### Block writes behind journal writes

With a window of 1, each block write has its own system call, wakeup and iteration. Pausing the flusher cut the context switches from 340,000 to 200,000 a second, and the median journal write at 80,000 writes/s from about 300 to 158 µs.
So each journal write was made to grant the flusher credit for 1.25 times its blocks, which then left in a group with the same `io_uring_enter`.

| Second series | Loop, 50,000 | Loop, 75,000 | Loop, 35,000 | Disk, 8,000 |
|---|--:|--:|--:|--:|
| Unchanged | 0.68, 4.4; 0.65, 3.2; 0.37, 0.99 | 0.58, 688; 0.63, 44 | 0.33, 0.94; 0.36, 1.0 | 1.1, 3.2; 1.4, 4.3 |
| Groups of 1 | 1.2, 14; 0.81, 4.7; 0.54, 1.6 | | | 1.0, 3.3; 1.6, 3.8 |
| Groups of 4 | 0.84, 4.0; 0.66, 2.6; 0.49, 1.5 | 0.91, 243; 1.6, 188 | 0.55, 1.4; 0.44, 1.3 | 1.1, 3.1; 1.1, 3.3 |
| Groups of 10 | 1.0, 5.6; 0.63, 2.0; 0.51, 1.7 | | | |
| Groups of 4, when the journal write completes | 0.59, 2.0; 0.56, 1.7; 0.49, 1.4 | | | |
| Groups of 4, in the next iteration | 0.54, 2.3; 0.39, 1.3; 0.46, 1.5 | | | |
| Groups of 4, and rounds only every 100 ms | 0.70, 119; 0.55, 1.6; 0.53, 2.0 | | | 1.3, 3.6; 1.4, 4.9 |
| Groups of 4, and the third copy without its delay | 0.60, 1.8; 0.46, 1.2; 0.53, 1.6 | | | |
| Groups of 4, and four more cores left idle | 0.65, 2.2; 0.51, 2.1; 0.57, 1.9 | | | |

**It lost.** The block writes land between a journal write's data and its flush: the wait for the flush rose to 93 µs, and the median journal write from about 150 to 200 µs. It also lost without cache flushes, with a median
of 0.43 against 0.37 ms at 75,000 writes/s. It saved a fifth of the cores at 35,000 writes/s, and nothing at 50,000. On the disk it is within the noise.

## Decision

**The write path is unchanged, and the target is missed.** Commit 7266b67c has every variant above and the scripts, and the next commit reverts it. The same work found and fixed [a fault of the throttle](bugs/throttle_prolongs_stall.md).

The p99 stays near 1 ms over a wide range, from 0.94 and 1.0 ms at 35,000 writes/s to 0.99 and 1.5 ms at 50,000 on a quiet host. So the row's result moves far with little noise. What stands in the way, and the leads:

- **The loop driver and the machine.** At 80,000 writes/s two of 32 cores are idle, and even without cache flushes the p99 is 1.5 ms. In a scheduler trace at 50,000, the largest share of the waits of over 0.3 ms for a
  core was that of a node's thread which a kernel worker had preempted: 24 ms in 0.5 s. A drive has no such worker, and none was available.
- **The disk's gap to fio.** It remains with the flusher paused and without flushes, though those steps were on the VM without a control. In a count on ext4, a node at 3,000 writes/s allocated blocks 290 times a second, three times
  for each round. That is probably the checkpoint log's first lap through a sparse file, and each allocation adds metadata to the next synchronous write. Writing that log ahead was not tried.
- **Backlogs at 75,000 writes/s** with a median of 0.6 ms and a journal p99 of 0.9 ms. The device does not explain them. The writer's pacer and the spreading of the loops at the start of a step are the suspects.
