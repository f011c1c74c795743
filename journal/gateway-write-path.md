# The gateway's cost for each request

## Problem

In `hosts-closed`, release 0.3's gateways took 106 µs of CPU time a write, against a target of 35. No function of walbd had 2% of a profile.

Unless noted, the figures below are from one gateway, three nodes and the client on eight cores of an EPYC VM, over loopback and tmpfs, in
runs of 1.5 s. The VM's other cores were compiling, and the same run varied by up to 50%. So small changes are given as shares of a profile.

## Where the time goes

One saturated gateway thread, 50 volumes at depth 1, each with its own encrypted connections: 30,000 writes/s at 33 µs, and 4.6 TCP segments a write.

| Part | Share | µs | Floor, µs |
|---|--:|--:|--:|
| TCP sends, 2.3 a write. On loopback half of it is the receiver's protocol processing. | 46% | 15 | 13 |
| TCP receives, 2.3 a write | 5% | 2 | 2 |
| The NBD socket: one receive and one send | 13% | 4 | 3 |
| epoll, and entering the kernel | 6% | 2 | |
| AES-GCM of three copies, and CRC32C | 10% | 3 | 3 |
| walbd's own code | 16% | 5 | |
| Copies, libc and the allocator | 4% | 1 | |

The shares are from a profiled run of 49 µs, and the floors from [the unit costs](roofline.md#unit-costs). So a thread that never waits is within
1.6 times of the floor of 21 µs, and walbd's own part is what the target allowed. That part is cache misses on the first access to each
connection, stream and session: the kernel's buffers evict them between two requests of a volume. The chain of wrappers from the export to
the replicator is about 1.5% in all, so it was left alone.

**The 106 µs are that work on a larger machine, plus wakeups.** On 32 cores, the full row took 74 to 77 µs with sharded stores. On another such VM, whose
host withheld four to five cores, it took 85 to 123 µs, and the threads' busy time was within 4% of their CPU time: polling was no part of it.
26% to 33% was one kernel function, which call graphs on the first VM attribute to waking a sleeping store or client from inside a send. walbd's own code was 13%.
Once a write takes over 2 ms, [the third copy](third-copy.md) is no longer delayed either, and a write has six segments.

## Threads

The stores no longer use [the loop pool](thread-pool.md), so the plan was fixed threads for the gateway too.

| 50 volumes, one run each | Pool of 8 loops | 8 fixed threads that sleep | 1 polling thread | 1 sleeping thread |
|---|--:|--:|--:|--:|
| 6,300 writes/s: µs of CPU, and p99 in ms | 162, 1.7 | 173, 6.3 | 157, 1.1 | 105, 2.0 |
| 25,000 writes/s | 80, 0.8 | 71, 82 | 39, saturated | 39, saturated |
| Closed loop: writes/s, and µs of CPU | 32,500, 63 | 30,400, 69 | 23,400, 42 | 28,100, 35 |

Fixed threads save no CPU time, because each sleeps 2.4 times a write, and their tail is far worse. The eight cores exaggerate that. Few threads
are cheapest, but a volume's load is unknown when it attaches, and moving a volume between loops is a new attach. So loops still move
between threads, under a simpler rule: a thread above 85% utilization for 20 ms has all loops assigned anew, to the fewest threads that stay below 70%.

The pool polled each loop's epoll instance, and slept in `ppoll`. Now a thread's busiest loop watches the others' instances, so a wait is one system call.

| Two alternating runs | Pool | Scheduler |
|---|--:|--:|
| Mean latency at 6,300 writes/s, µs | 108, 114 | 79, 91 |
| Mean and p99 at 25,000 writes/s, µs | 475, 425; 2,425, 1,688 | 314, 276; 1,057, 958 |
| Depth 1, mean, µs | 53, 54 | 55, 44 |
| Closed loop, µs of CPU | 44, 46 | 47, 63 |

It lowers latency, and saves no CPU time. On 32 cores, a range of commits that contained it raised the gateways' time in `hosts-closed` from 84-100 to 106-109 µs.
Seven settings on the disturbed VM (limits up to 95%, a delay of 80 ms, no polling, one or two threads) then gave no difference in CPU time beyond the noise,
and the higher limits raised the p99 at 50,000 writes/s from 20 ms to 120 and 910. So the cause of that rise is not established.

## Small changes

| Change | Load | Share of the gateway's profile |
|---|---|--:|
| Pending reads in a B-tree instead of `std::map` | Reads at depth 128 | 4.2% to 0.7% |
| Counts by block in front of vhost-user's search for overlapping writes | One volume at depth 256 | 2.4% to 0.4% |
| The witness keeps its members' keys instead of hashing three addresses at each commit | Closed loop | Not measured. The witness was below 0.5% before. |

## Quiet volumes

With a few writes a second, most packets were not writes. After each one, every member got a commit mark at 50 ms and a release mark at 100 ms.
Each mark and each activity report also draws a delayed TCP acknowledgement. In the measured build the commit mark waited 150 ms, a mark that only releases 1 s,
and a report up to 0.4 s for a request's packets.

| Writes/s a volume | TCP segments a write, both directions: before | After |
|--:|--:|--:|
| 2 | 27.2, 26.8 | 19.6, 19.0 |
| 5 | 22.2, 22.0 | 14.1, 13.9 |
| 25 | 10.5, 10.6 | 8.0, 7.9 |

These are two alternating runs of 5 s with 50 volumes, and the three changes were measured only together. The floor is 9 segments while writes are over 40 ms apart.
A delay of 200 ms gave 12.2 at 5 writes/s, but failed three tests of diverged replicas, which expect a member to have the mark by then. That shows the
cost. A member that lacks the mark gives the entry up if the other copy's disk is rolled back unnoticed and no witness is left, and that window grew from 50 ms to 150.
An idle volume's last entry also holds up its store's flusher for that long.

**So the commit mark waits 50 ms again**, and only the other two changes remain. Their gain alone was not measured. A wider window for a loss is the
wrong price for packets that a volume with the intended 750 writes/s never sends.

### The six segments of a quiet write

A lone write costs each member the entry, its acknowledgement, the commit mark and the reply to that, and two pure TCP acknowledgements from the gateway. The bare
network needs three, which is the factor of 2.0 at full size. This is derived from the protocol and Linux's rules, and not from a capture. A mark after 30 ms would carry
the first pure acknowledgement, which leaves at 40 ms, but volumes with 25 writes/s would send as many more marks as they save. A store that does not answer the mark sends a pure
acknowledgement instead. Neither was built.

## Packets of the fleet load

16 volumes on a Xeon VM, two alternating runs. A write and its 0.43 reads need 5.7 segments if the third copy is free.

| Segments a write, at this many writes/s a volume | 300 | 740 |
|---|--:|--:|
| Third copy at once | 8.6, 8.4 | 8.0, 8.2 |
| Delayed, and sent when the quorum takes 1.5 times its mean (kept) | 7.3, 7.4 | 6.6, 6.4 |
| The same at 3 times | 7.2, 7.1 | 6.4, 6.3 |
| The same at 10 times | 7.0, 7.2 | 6.4, 6.2 |

The guess was that late quorums waste a packet a write. They cost at most 0.3, and the later hedges had the higher p99 in these noisy runs. Another 0.3 to 0.4 are pure acknowledgements.
So the load is within 15% of its protocol's packets.

**The third copy with a write.** A volume at 750 writes/s sleeps about 0.5 times a write for the delayed copy's timer and its acknowledgement. A variant sent the waiting entries with the current
one if the previous interval predicted no other before the deadline. In three alternating runs the sleeps fell from 2.54, 2.45 and 2.41 to 2.34, 2.37 and 2.26, and the CPU time from 122, 127 and 119 µs to
106, 122 and 118. It added 0.07 segments, and gained nothing beside 30% reads, so it was dropped.

**Datagrams.** One thread sent 4,200 bytes and an 80-byte reply over one of 200 loopback socket pairs at a time, with an `epoll_wait` before each receive. These are the sender's µs an exchange, in three runs:

| MTU | TCP | UDP | UDP with GSO and GRO |
|--:|--:|--:|--:|
| 65,536 | 4.5, 4.5, 4.6 | 3.0, 3.1, 3.5 | 2.7, 3.1, 3.2 |
| 1,500 | 5.5, 6.3, 6.4 | 5.7, 5.9, 6.6 | 3.1, 3.1, 3.2 |

At 2.3 exchanges a write, datagrams would save a gateway 3 to 7 µs of its 41 to 75, before retransmission and congestion control. An exchange costs a gateway about twice these figures, probably because its peer is on another
core and may sleep, which datagrams do not change. They were not built.

## What stands in the way

| Target | Measured | Limit |
|---|--:|---|
| `hosts-closed`: 35 µs | 33 µs on one saturated thread; 74 to 77 on 32 cores | Kernel TCP between distant cores, and waking the peers. Only fewer packets or datagrams would lower it. |
| One volume at 750 writes/s: 100 µs | 119 to 133 µs without polling | A write sleeps 2.3 times, for 20% of the time. Waking the stores and the client is another 18%, and the caches are cold after each sleep. |
| Deep and sequential writes | 9 µs a write, and 2.4 ms a MiB, on one thread | 30% to 36% is the kernel zeroing the pages of its socket buffers, and 8% to 19% filling them. `MSG_ZEROCOPY` copies anyway on loopback, and `splice` would help only unencrypted connections, which never leave a host. Several volumes use several threads; one volume cannot. |

Not tried: sending a read's data by reference (7% of a deep read, but it pins receive buffers while the client's socket is full), and
keeping a write's payload in its receive buffer (about 9% of a deep write, for the same reason).

## Memory

The budget gave each session 2 MiB, and each lagging volume 16 MiB, without a total. Both now come from one shared part of `memory_limit`. A fixed share
for each volume would waste it on a host with many idle ones, and first come, first served would leave a healthy volume nothing while one node lags. So a volume may retain an
eighth of what is left: 16 MiB each for up to 16 lagging volumes, and 1.8 MiB each for 200. Entries in flight to a member that has left the window count too,
because its connection still holds them. The received bytes of a paused connection, up to 256 KiB, are not counted.
