# The slowest 1% of writes: threads, polling and iterations

## Problem

With [shards](shards.md), one node alone sustained 1.9 times release 0.3's rate at 1 ms, but the whole cluster on one machine (`hosts-p99`) only 0.56 times.
Each store had eight fixed threads (`LoopRunner`, last in commit bebc4e6f).

## Method

A host's contention changes within seconds, so separate runs could not compare two designs. An instrumented build read its thread count, limits and polling rule from a shared
file, and one cluster then alternated the variants in steps of 0.7 to 2 s. It also took the kernel's arrival time of each TCP segment (`SO_TIMESTAMPNS`), and
classified those that waited over 0.4 ms by what their thread was doing. The volumes had 2 to 8 MiB, and the journals had not wrapped ten times. Slashes separate steps.

## The cause

**A thread that sleeps is often late, and shard threads slept about once a write.** At 15,000 writes/s on ten cores of a Xeon VM:

| Threads of a store | Sleeps/s of the stores | Late segments of 1,000: after a sleep; otherwise | Run queue delay, cores | p50, µs | p99, ms |
|---|--:|--:|--:|--:|--:|
| Eight | 47,000 | 21; 0 | 1.4 | 113 | 0.92/0.58 |
| Two, mostly sleeping | 33,000 | 21; 2 | 0.6 | 116 | 0.56/0.56 |
| One, polling | 1,000 | 0; 1 | 0.1 | 81 | 0.43/0.33 |

Flusher steps and checkpoints would show in the second figure of that column, so they are not the cause. A sleep is late in two ways:

- **The kernel queues the thread behind another.** In a trace of 0.6 s beside compilers, two thirds of the wakeups were placed on a busy core. The p99 of their delay was 0.7 ms behind
  a shard and 2.6 ms behind the load generator. A shard also preempted the gateway that had woken it 5,100 times.
- **The host must schedule the halted vCPU again.** On a 32-core EPYC VM with a contended host, steal time followed the sleeps:

| 40,000 writes/s, two series | Sleeps/s of the stores | Steal, cores | p50, µs |
|---|--:|--:|--:|
| Eight threads | 42,000; 37,000 | 5.9; 7.1 | 1,327; 2,023 |
| Shared threads, with the earlier polling rule | 19,000; 16,000 | 1.6; 3.0 | 444; 880 |
| Four threads that always poll | 0; 0 | 1.6; 3.0 | 196; 196 |
| Eight threads that always poll, more than the machine has cores | 2,000 | 3.5 | 1,090 |

So sharing threads was not enough, which is why its first comparison was inconclusive. The polling rule failed when it was needed most:

- It polled after short waits. A late wakeup lengthens the wait, so a thread that had begun to sleep did not earn its polling back.
- One poll of over 0.6 ms suspended polling for 19 to 200 ms, also when the host had taken the core, and a sleep could only make that worse.

## Decision

1. **Stores use the gateway's `LoopScheduler`**, so a few busy threads replace many idle ones.
2. **A thread polls while it is 25% utilized.** Polling then at most quadruples its CPU time.
3. **Only another thread of the same kernel suspends polling** (`ru_nivcsw`), once such preemptions exceed 8 ms and a 32nd of the time.
4. **Idle cores are spent on shorter queues.** Loops are packed to 55% while `/proc/loadavg` shows idle cores, and to 80% otherwise. Release 0.3's [pool](thread-pool.md) had
   such a rule, and its successor had dropped it.
5. **A thread that never waits gets help, even if it is preempted.** The scheduler had counted only its CPU time, so a gateway that shared its core stayed on one thread. `read` on
   ten cores beside compilers went from 63,000 to 250,000 reads/s (one run each).

A time slice of 100 µs (`sched_setattr`), for earlier preemption at a wakeup, made no difference.

### Tuning on a quiet host

A 32-core EPYC VM with 0 to 1.5 cores of steal time. The four threads of the load generator also poll. Cells hold the p99 in ms, and each line is from one cluster.

| Writes/s | Eight threads a store | The decision above | With damped moves | Moves/s of all processes: undamped; damped |
|--:|--:|--:|--:|--:|
| 40,000 | 4.7/2.5 | 0.75/0.54 | 0.74/0.52 | 23; 9 |
| 80,000 | 45/31 | 2.4/2.2 | 1.5/1.2 | 33; 11 |
| 100,000 | | 1.3/1.1 | 1.2/1.0 | 23; 12 |
| 110,000 | 294/173 | 181/31 | 2.5/1.5 | 63; 8 |

One sample of 20 ms had sufficed to spread the loops, so every backlog added threads, which preempted others and caused the next backlog. **A thread now has to be overloaded in four
samples, and loops are packed 1 s after the last move at the earliest.** Two further rules were added without a measurement of their own: a saturated thread
needs only two samples while cores are idle, and a sixteenth of the cores does not count as idle.

| Fixed limit for packing, in another cluster | 40,000 writes/s: p99 (cores) | 70,000 | 100,000 |
|---|--:|--:|--:|
| 40% | 0.43/0.46 (20) | 6.9/8.3 (26) | 138/56 (26) |
| 70% | 1.3/1.0 (11) | 0.89/1.04 (19) | 1.4/1.5 (26) |
| By idle cores, undamped | 0.40/0.49 (18) | 1.3/1.4 (27) | 3.8/2.9 (27) |

No fixed limit suits both loads. Polling without `sched_yield` gained nothing. The closed loop ran at 304,000 writes/s, with 18.6 µs a replica write, whatever the limit of sockets below.

### What stands in the way

At 130,000 writes/s the stores' and gateways' threads are busy for 17.4 cores, and the load generator takes four. With four threads in each process, the 32 cores are full, the stores' threads are 75% utilized, and the
p99 is 2.9/3.0 ms: 6% of the segments wait over 0.4 ms behind earlier work. So 150,000 writes/s at 1 ms need about 40 cores in this row, or a third less work a write.
Letting an idle thread take a waiting loop from a busy one would shorten those queues. It was not built.

At 40,000 writes/s the threads are busy for 6.6 cores, and polling brings that to 17.5. A p99 of 0.4 ms and few cores exclude each other here.

### Idle cost

One node with 200 attached volumes, one write and one status request a second, on a loaded Xeon VM: 9.4/11.4 ms of CPU time and 52/53 wakeups a second with eight shards, and 7.4/7.8 and 46/41 with
one. Eight fixed threads had [twice the wakeups](shards.md#idle-cost). The status request visits every shard, and its part was not measured.

## A saturated core

[On 372 nodes](where-the-time-goes.md) of one core, the peak had fallen from 448,000 to 318,000 writes/s, with stores that throttled beside idle disks. One node on one core, with 200 volumes at
depth 8, 12.5% reads and a 128 MiB journal, throttled for 82% to 86% of the time on a loop device, **but f941dda did too, at the same rate** (33/31/29 against 34/30/30 thousand writes/s). So this did not reproduce the loss.
It showed a limit of both.

The flusher advances once in an iteration of the loop, and a round takes about ten iterations. A saturated loop read all its 200 sockets in each. The throttle then
held an iteration to what the flusher did in one, 30 to 45 blocks, and its fair queue gave each block its own acknowledgement. Thousands of writes/s, each column from one cluster:

| | Loop device | tmpfs | tmpfs, another run |
|---|--:|--:|--:|
| Unchanged | 29/30/24 | 44/43/42 | |
| Steps of the flusher eight times as long | | 44/46/42 | |
| 16 times the flusher's writes in flight | 35/35/32 | | |
| Rounds eight times as large (on the device, with more writes in flight and longer steps) | 54/49/41 | 65/63/62 | 61/67/59 |
| The same, and at most 16 sockets in an iteration | 68/63/57 | | 84/74/71 |
| Only a limit of 8 sockets | | | 77/75/75 |

So the suspected shorter steps do not matter, and the size of a round does. Two shards halve it, which may explain the fleet's loss. At depth 1 the limit of 16 sockets gave 57/54/53 against
47/52/49, 8 sockets 51/50/51, and 32 sockets 53/55/51. **An iteration now handles 16.** The remaining events wait in the `Poller`, so that their queueing delay stays known.

**A saturated thread's rounds take up to an eighth of the journal**, instead of a 32nd. On the loop device that gave 50/43 against 39/34, and a quarter gave 41/41. The store still throttled for 70% of the time,
on a machine whose compilers also delayed the loop device's workers.
