# Figures of development builds and earlier releases

Three nodes with one store each, the gateways and the client share one VM, on tmpfs. **tmpfs shows the limit of the software
and is not durable.** Benchmarking defines the rows. The sections before "Other rows" measure builds between releases 0.3 and 0.4.

## The fleet load

The fleet load has 200 volumes, each with its own encrypted connection to every node. `hosts-p99` runs it through
gateways and three nodes. `node-p99` sends one node, pinned to six cores, its share without gateways.
Release 0.3 (cac8521) and commit c521dce5 ran alternately. Cells list every run, and targets in bold are missed. **c521dce5 has only two runs**, because a time limit ended its third.

| Row | Metric | Target | Release 0.3 | c521dce5 |
|---|---|--:|--:|--:|
| `hosts-p99` | writes/s at a p99 of 1 ms, beside 30% reads | **150,000** | 0; 50,100; 66,600 | 126,500; 84,900 |
| | p99.9, ms | ≤ 3 | 55.6; 1.22; 1.38 | 1.11; 1.70 |
| | p99 of `nbdkit null` at that rate, ms | | 0.29; 0.18; 0.21 | 0.51; 0.51 |
| | cores of nodes and gateways | | 11.5; 18.4; 22.4 | 26.0; 25.4 |
| | device bytes per replica byte | ≤ 2.2 | 3.50; 3.07; 2.93 | 2.13; 2.14 |
| `node-p99` | writes/s at a p99.5 of 1 ms, beside 12.5% reads | 150,000, then **250,000** | 23,200; 76,600; 71,800 | 156,800; 167,900 |
| | p50, ms | | 0.07; 0.12; 0.17 | 0.07; 0.07 |
| | p99.9, ms | | 0.79; 1.21; 3.34 | 1.44; 1.20 |
| | node CPU per replica write, µs | | 86; 64; 68 | 38; 36 |
| | server cores | | 2.0; 4.9; 4.9 | 6.0; 6.0 |
| | device bytes per replica byte | ≤ 2.2 | 3.60; 3.12; 2.81 | 2.13; 2.13 |

CPU figures include polling and kernel threads. `hosts-p99` [fills the machine's cores](../tail-latency.md#what-stands-in-the-way) before it reaches its target.
**tmpfs is not durable**, and shards write it through [a shared mapping](../node-write-path.md), a path that [a real device](#devices) does not have.

The VM had 32 AMD EPYC vCPUs and ran nothing else. They waited for the host for 23, 70 and 10 s in the runs of release 0.3, and for 2 and 11 s in those of c521dce5, which favors c521dce5.
The memory was not [touched first](#method), which may explain the first run. No run failed a condition. VMs differ: on another, `node-p99` gave 103,000 for release 0.3
and 193,600 for the earlier commit 28540e1e, whose threads were fixed.

Both builds used the suite and the load generator of c521dce5, whose checkout is `../candidate`. In a checkout of each commit:

```sh
scripts/install-dependencies.sh bench && scripts/build.sh
../candidate/bench/run --walbd x=$PWD/build/walbd --client ../candidate/build/walbd --duration 3 --warmup 1.5 hosts-p99 node-p99   # each run
```

The journal has [the closed-loop rows on tmpfs](../shards.md#measurements), before and after the shards, and
[the comparisons of earlier releases](../cost-of-fixes.md).

## Tails

Each figure is **one short run** of `bench/run --quick --rate 50000 --warmup 1 --duration 2 ROW` on an otherwise idle VM with 32 vCPUs, so none counts as steady state.
The rows with a quiet volume use 500 requests/s. `--duration` was 3 for them in the earlier runs, 11 for `tail-slow-in-turn`, and 15 for `repair-resync`.
Figures with † are from commit bebc4e6f, before the pipelined replay and bulk windows below one piece. The other rows of a node's fault shared one cluster.
Figures with ‡ are from ten cores of a loaded machine, at 10,000 writes/s. Times are in ms, with the control's in parentheses, and **misses are bold**.

| Condition | Row | Target | Result |
|---|---|---|---|
| A node fails: longest stall | `tail-kill` | 20 over the control | **27.7 (2.5)**; 11.8 (13.3)† |
| | `tail-pause`, `tail-cut-off` | | 4.8 (3.6), 5.6 (6.1)† |
| The same at the peak rate | `tail-kill-peak` | | 17.8 (27.7); **135 (24)**† |
| | `tail-pause-peak`, `tail-cut-off-peak` | | 30.6 (24.6), 40.9 (24.5); **52 (22)**† for the pause |
| A slow node: write p99 | `tail-slow-10`, `-30`, `-60` | twice the control | 0.58 (0.48), 3.9 (3.1)†, 3.4 (2.6)† |
| | `tail-delay`, `tail-loss` | | 0.59 (0.46), 2.7 (2.3)† |
| | `tail-slow-disk` | | **111 (16)**†, with an overloaded control; 8.7 (15.8)†‡ |
| Each node slow in turn: write p99 | `tail-slow-in-turn` | 100 | 2.7 (1.8)† |
| A quiet volume beside bulk data: p99 | `tail-bulk-write`, `-read` | three times the control | 1.45 (1.03), 1.43 (0.96) |
| | `tail-bulk-write-own`, `-read-own` | | 1.71 (1.06)†, 1.47 (1.09)† |
| | `tail-bulk-write-disk` | | **5.0 (1.6)** |
| | `tail-bulk-write-link`, 1 Gbit/s | | **9.3 (1.1)**, of which [one piece's copies take 1.6](../bulk-fairness.md#what-remains) in each direction |
| Background work: write p99 | `repair-resync` | twice the control | **45 (0.75)**, while the host withheld 131 s of CPU time; 3.8 (2.1)† after a pause of 20 s |
| | `repair-replay` | | **6.4 (2.2)** |
| | `repair-drain` | | 2.05 (1.2) |
| | `repair-scrub` | | **15.4 (6.6)**‡, at 269 MiB/s |
| | `tail-delete`, `tail-discard` | | **4.4 (1.7)**, 2.8 (1.6)† |
| Three replicas after a pause of 30 s | `repair-resync` | 15 s | **22.9 s** |
| Two of 200 resyncing volumes of 22 MiB lose their quorum | `repair-quorum-two` | 1 s, for 88 MiB | 0.24 s† |
| All of them do | `repair-quorum-all` | 1.25 times a copy; reads continue | 0.81 times, or 2.2 s; the longest read took 32 |
| Twice the capacity is offered | `tail-overload-writes`, `-reads` | 90% of the peak | 99%†, 98%‡ |
| 3 s after a pause of 0.3 s at 80% of the peak: p99 | `tail-brief-pause-node`, `-gateway` | the control | **480 (148)**, 100 (256)‡. Both controls were overloaded, so neither shows a recovery |
| A planned restart of a gateway | `gateway-restart` | 100, and no connection drops | **603**‡, and less in [two other runs](#the-gateway); no connection dropped |
| Flusher behind: worst window over the median | `overload` | 0.8 | 0.83† |

## The gateway

Release 0.3 and commit 456b12a0 ran alternately on ten cores of a Xeon VM whose other cores were compiling. Cells list every run. **These runs do not count:** the machine was not idle,
and they were too short for ten journal wraps. The suite's `write` and `read` rows, which need 32 idle cores, have not been compared with release 0.3.

In the first table, `taskset` gave each node, the gateway and `walbd bench` two cores, which handicaps release 0.3's helper threads. Each run is 1.5 s, with 1 GiB journals and `--encrypt-local=false`.

| Load | Target | Release 0.3 | 456b12a0 |
|---|--:|--:|--:|
| One volume at depth 256, thousands of writes/s | More | 80, 82, 75 | 155, 149, 142 |
| The same through vhost-user | 1.5 times | 76, 77, 75 | 150, 141, 145 |
| One volume at depth 16 | | 40, 47, 44 | 86, 85, 102 |
| Depth 1, mean, µs | **50** | 99, 89, 99 | 55, 72, 49 |
| 8 volumes at depth 32, thousands of writes/s | | 87, 94, 76 | 138, 137, 127 |
| 8 volumes at depth 128, thousands of reads/s | | 238, 231, 212 | 299, 423, 291 |

Part of that gain is [specific to Intel processors](../checksums.md#the-vector-state-after-a-checksum). One volume saturates one thread of the gateway and of each store, at 6 to 7 µs a write.

The second table is `bench/run --quick --duration 2 --warmup 0.5`. A time limit cut the last two rows short.

| Row | Target | Release 0.3 | 456b12a0 |
|---|--:|--:|--:|
| `lone-host`, gateway µs a write | 100 | 121, 119, 109 | 99, 100, 93 |
| `processes-closed`, thousands of writes/s | 2 times | 18, 23 | 51 |
| `gateway-restart`, longest stall, ms | **100** | 293, 352, 247; all 200 connections drop | 192, 176; none drops |

With two cores a process, the load of `lone-host` took 119 to 127 µs. The journal has what limits [the CPU time](../gateway-write-path.md#what-stands-in-the-way)
and [the restart](../gateway-restart.md#the-connections-to-the-stores).

## Other traffic shapes

One run each of release 0.3 and of commit 2e81e994 on an idle 32-core EPYC, with `--quick --duration 2 --warmup 1`. **These runs do not count:** their journals had not
wrapped ten times. They use tmpfs, which 2e81e994 writes through the mapping. Targets in bold are missed.

| Row | Metric | Release 0.3 | 2e81e994 | Ratio | Target |
|---|---|--:|--:|--:|--:|
| `sequential` | MiB/s | 1,146 | 2,291 | 2.0 | **4** |
| `sequential-4-devices` | MiB/s | 1,876 | 2,262 | 1.2 | |
| `node-sequential` | MiB/s | 1,400 | 3,983 | 2.8 | |
| `hosts-closed-8k` | writes/s | 71,400 | 131,900 | 1.8 | **2.5** |
| `hosts-closed-16k` | writes/s | 49,800 | 92,200 | 1.9 | **2.5** |
| `append` | writes/s | 149,500 | 169,500 | 1.1 | |
| `bursts` | writes/s | 174,300 | 257,800 | 1.5 | |
| `sub-block` | writes/s | 169,500 | 338,800 | 2.0 | |
| `hot-block` | p99, ms | 0.44 | 0.65 | 1.5 | |

In `sequential` the servers take 26 cores, and further devices add nothing. The machine copies each block 14 times, which [its memory bandwidth limits](../copy-limit.md).

## Devices

[The journal](../flush-window.md) has the runs, which are steps of 1 to 1.5 s with one node on six cores. fio's figures and release 0.3's are single runs on another VM of the same type.

| | Loop device | ext4 on virtio |
|---|--:|--:|
| fio with the same I/O mix, writes/s | 143,000 | 80,000 |
| Closed loop, writes/s; the target is 90% of fio's | **118,000 and 117,000** | **60,000 and 58,000** |
| The same with release 0.3 | 126,000 | |
| p99 of fio's synchronous writes beside 60% of that target, ms | 0.39 | 0.84 |
| p99 at 75,000 and at 40,000 writes/s, ms; the target is 1 ms more than fio's | **1.8 and 1.5** | **5.1 and 7.3** |

walbd's figures are those of a fixed flusher window. This release also widens the window when it is behind, which gave up to 141,000 writes/s on the loop device in a similar variant.
One kernel thread serves a loop device, and limits every build. The virtio disk flushes its cache for each journal write. No NVMe drive was measured.

## Other rows

These are three alternating runs each of release 0.1 and of commit 061b0fa, before release 0.2, on such a VM with `--quick --duration 4`.
**These runs do not count:** their journals had not wrapped ten times. The host withheld
14 to 40 s of CPU time in those of 061b0fa. Two of them failed `machine_idle` in one row, and one of 0.1 `replicas_current`.

| Row | Metric | Target | Release 0.1 | 061b0fa |
|---|---|--:|--:|--:|
| `hosts-25k` | cores of nodes and gateways | **≤ 5** | 7.0 (6.9 to 7.2) | 9.8 (9.7 to 10.6) |
| | p99, ms | ≤ 1 | 0.42 (0.39 to 0.54) | 0.72 (0.63 to 2.87) |
| `hosts-closed-16k` | writes/s | **120,000** | 29,600 (27,900 to 32,400) | 84,500 (51,600 to 90,400) |
| `processes-closed` | writes/s | **120,000** | 28,600 (28,300 to 37,500) | 64,400 (52,000 to 87,000) |
| `loop-hosts-closed` | writes/s | | 52,600 (50,100 to 52,700) | 106,200 (75,000 to 107,000) |
| | over 90% of fio's rate | 1 | 0.50 (0.45 to 0.55) | 1.02 (0.81 to 1.08) |
| `write` | writes/s | **600,000** | 177,900 (175,800 to 190,300) | 210,900 (182,400 to 269,900) |
| | writes/s per server core | | 37,900 (36,400 to 39,800) | 11,300 (10,200 to 14,200) |
| | peak node memory over its budget | ≤ 1 | 0.05 (0.05 to 0.06) | 0.99 (0.83 to 1.02) |
| `vhost-one-volume` | writes/s | **250,000** | 174,400 (140,100 to 193,800) | 186,100 (164,900 to 228,200) |
| `sequential` | MiB/s | **3,500** | 1,082 (568 to 1,190) | 1,464 (1,368 to 1,824) |
| `read` | reads/s | **1,100,000** | 647,400 (560,100 to 668,700) | 760,000 (681,800 to 789,400) |

In 061b0fa, deep queues gain little and take two to four times the cores. In `write`, the memory and 1.87 device bytes a byte suggest that the flusher falls behind, so its sustained rate
may be lower, and one run exceeded the memory budget.

[On separate machines](../separate-machines.md#several-threads-for-a-store) whose network limits both builds to about 27,000 writes/s,
061b0fa was no faster than 0.1, and used 35% to 90% more CPU time under the fleet load.

## Clones

`bench/run 'clone-*'` on tmpfs, on 10 cores of a machine that was overloaded by other work. Each figure is from one run, `clone-readers` of 5 s and `clone-hosts` of 3 s with `--quick`.
The times are those of the whole command.

| | Measured | Target |
|---|--:|--:|
| The first clone of a snapshot of 100 GiB, and the second | 52 and 58 ms | 100 ms |
| 1,000 clones with `--count` | 0.28 s | 5 s |
| A quiet volume's write p99 while 200 clones read 20,000 blocks/s from its nodes | 26 ms, 9 times the control: missed | Twice |
| The fleet load on fresh clones in a closed loop, over that on full volumes | 51%: missed | 70% |
| A clone's space after 100,000 random writes to 100 GiB, over their bytes | 1.02 in a sparse file on tmpfs. 257 in extents, which a raw device allocates whole | |
| A rollback of 1,000 and of 100,000 blocks of 100 GiB | 93 and 773 ms | |
| A flatten | 81 MiB/s | |

## Release 0.1

The rest of this page is from builds shortly before release 0.1, whose stores had one thread (see the [method](#method)). Loads are 4 KiB random
writes to 8 volumes at depth 32, unless the row says otherwise. Only that release's `bench/run` has the rows `many-volumes*`, `connections*`,
`pages-*`, `read-deep` and `*-4-stores`, and these targets. Its `read` row had four stores a node. Cells hold the median and the range. The roofline is
[the limit that the machine's unit costs allow](../roofline.md), and [the journal](../baseline.md#release-01s-misses) explains the misses.

| Row | Runs | Metric | Measured | Target | | Roofline |
|---|--:|---|--:|--:|---|--:|
| `write` | 4 | writes/s | 166,400 (139,600 to 178,000) | 150,000 | met in three runs | 290,000 |
| | | writes/s per server core | 35,800 (32,300 to 37,000) | 50,000 | **missed** | 80,000 |
| | | p99, ms | 3.3 (3.2 to 4.3) | | | |
| | | device bytes per replica byte | 2.03 | ≤ 2.1 | met | |
| | | peak node memory, MiB | 114 (109 to 214) | ≤ 2,309 | met | |
| `write-tls` | 3 | writes/s | 138,600 (131,100 to 139,000) | 150,000 | **missed** | |
| `write-1-gateway-thread` | 1 | writes/s | 142,200 | 150,000 | **missed** | 290,000 |
| | | writes/s per server core | 39,700 | 50,000 | **missed** | 80,000 |
| `write-fio` | 1 | writes/s | 154,500 | 150,000 | met | 290,000 |
| `write-4-stores` | 3 | writes/s | 512,900 (477,900 to 527,300) | 450,000 | met | 1,160,000 |
| `one-volume`, depth 256 | 3 | writes/s | 188,700 (181,100 to 206,800) | 150,000 | met | 290,000 |
| | | writes/s per server core | 47,200 (46,500 to 51,300) | | | 80,000 |
| `vhost-one-volume` | 3 | writes/s | 187,400 (169,800 to 195,900) | 250,000 | **missed** | 290,000 |
| `depth-1` | 3 | mean, µs | 52 (52 to 54) | ≤ 100 | met | 37 |
| `depth-1-tls` | 1 | mean, µs | 52 | ≤ 100 | met | |
| `vhost-depth-1` | 1 | mean over NBD's | 0.91 | ≤ 1 | met | |
| `zipf` | 1 | rate over uniform | 1.22 | 1 | met | |
| `many-volumes`, depth 1 | 3 | writes/s, beside 30% reads | 96,200 (91,500 to 98,400) | 150,000 | **missed** | |
| | | p99, ms | 2.6 (2.3 to 4.8) | ≤ 2 | **missed** | |
| | | p99.9, ms | 8.3 (2.8 to 12.3) | ≤ 10 | met in two runs | |
| `many-volumes-2-stores` | 1 | writes/s, beside 30% reads | 161,100 | 150,000 | met | |
| | | p99 and p99.9, ms | 1.4 and 2.0 | ≤ 2 and 10 | met | |
| `many-volumes-open`, two stores | 1 | p99 and p99.9 at 150,000 writes/s, ms | 1.6 and 2.6 | ≤ 2 and 10 | met | p99 of 0.41 on `nbdkit null` |
| `read`, four stores | 3 | thousands of reads/s | 1,117 (1,062 to 1,260) | 1,000 | met | |
| | | reads/s per server core | 57,400 (56,900 to 63,200) | 100,000 | **missed** | 310,000 |
| `read-deep`, two stores | 1 | thousands of reads/s | 1,069 | 1,000 | met | |
| | | reads/s per server core | 106,400 | 100,000 | met | 310,000 |
| `sequential`, 1 MiB | 5 | MiB/s | 918 (475 to 1,038) | 2,000 | **missed** | 1,700 to 2,500 |
| `sequential-4-stores` | 3 | MiB/s | 1,778 (1,549 to 1,974) | 2,000 | **missed** | 1,750 to 2,400 |
| `quiet` | 4 | p99 over p99 alone | 2.24 (1.71 to 2.66) | ≤ 2 | **missed** | |
| `kill` | 2 | longest stall, ms | 10 and 13 | ≤ 50 | met | |
| `slow` | 1 | longest stall, ms | 26 | ≤ 50 | met | |
| `pause` | 2 | longest stall, ms | 20 and 31 | ≤ 50 | met | |
| | | seconds to three replicas | 7.2 and 9.2 | ≤ 30 | met | |
| `disk-write`, ext4 | 3 | writes/s | 35,800 (34,200 to 37,400) | 26,000 | met | 24,000 unmerged |
| | | writes/s per server core | 16,200 (15,200 to 17,100) | | | 33,000 |
| | | p99, ms | 15 (14 to 15) | | | |
| | | device bytes per replica byte | 1.73 | ≤ 2.1 | met | |
| `disk-large`, ext4 | 1 | rate over fio's | 1.50 | 0.9 | met | |
| | | device bytes per replica byte | 1.98 | ≤ 2.1 | met | |
| `disk-depth-1`, ext4 | 3 | mean over fio's | 1.49 (1.48 to 1.49) | ≤ 1.3 | **missed** | |
| | | mean, µs | 371 (332 to 427) | | | 220 |
| `overload`, ext4 | 3 | worst window over median | 0.85 (0.84 to 0.90) | 0.7 | met | |
| `restart`, ext4 | 3 | time over a read of the journal | 1.38 (1.07 to 1.49) | ≤ 1.5 | met | |
| | | seconds for 1.1 GiB | 0.65 (0.62 to 0.70) | | | |

The cluster served at least 162,000 writes/s during `kill` and `pause`, and 134,000 during `slow`. A restart
[with 20 TiB allocated](store-benchmark.md#one-full-node) has its own figures.

**`write` has little margin.** On a VM with a busier host, all six runs of the release missed 150,000 writes/s
(see [Ceph](#ceph-rbd)).

## Ceph RBD

Debian 12's Ceph with three OSDs, and fio as its client, on a VM with a busier host. Ceph directly followed
walbd in each run, so compare these figures only with each other. `write` and `sequential` are three runs of
release 0.1. Every other cell is **one run of an earlier build**.

| Row | Metric | walbd | Ceph |
|---|---|--:|--:|
| `write` | writes/s | 137,300 (136,800 to 146,900) | 13,300 (11,400 to 13,400) |
| | writes/s per server core | 32,500 | 880 |
| | p99, ms | 5.2 | 45 |
| `one-volume` | writes/s | 168,600 | 11,600 |
| `zipf` | writes/s | 192,300 | 9,420 |
| `depth-1` | mean, ms | 0.044 | 2.9 |
| `read`, walbd with four stores a node | reads/s (per server core) | 1,413,000 (77,000) | 123,000 (9,170) |
| `sequential`: **Ceph is faster** | MiB/s | 895 (840 to 971) | 1,764 (1,416 to 2,053) |
| | server cores | 4.5 | 14.9 |
| `disk-write`, ext4 | writes/s | 36,100 | 14,500 |
| | p99, ms | 14 | 35 |
| `disk-depth-1`, ext4 | mean, ms | 0.31 | 3.3 |
| `kill` | longest stall, ms | 14 | 2,605 |
| `pause` | longest stall, ms | 21 | 28,352 |
| `slow` | longest stall, ms | 26 | 467 |

## Plots

![Overload](plots/overload.png)

This is the median run above. The first 300 ms fill half of the journal. The throttle then holds it near 61%,
and the rate near 9,300/s. The rate follows the device's, so the row misses its target
[on a disk that other tenants disturb](../throttle.md#one-flusher-slower-than-its-peers).

The next two plots are from the VM of the comparison with Ceph.

![A node paused for 30 s](plots/pause.png)

The pause costs little throughput. During the resync, the worst 100 ms windows have half of the rate.

![Rate against p99](plots/sweep.png)

The open-loop p99 is 0.43 ms at half of that run's peak of 166,200 writes/s, and 62 ms at 90%.

## Method

Each machine is a Firecracker VM with 32 AMD EPYC vCPUs, 125 GiB of memory, Linux 6.18 and ext4 on a
virtio disk, on a shared host. The three nodes share that disk, and no figure crosses a real network.
In `bench/run limits` on one such VM, three parallel synchronous writers took 254 µs a write, a loopback
TCP round trip 11 µs polling and 92 µs sleeping, and `nbdkit null` served 1,579,000 writes/s, or one in
29 µs at depth 1.

In a checkout of release 0.1:

```sh
scripts/install-dependencies.sh ceph && scripts/build.sh
# Touch the VM's memory first. Otherwise the host's page faults cut the first runs to half or less.
dd if=/dev/zero of=/dev/shm/touch bs=1M count=48000 && rm /dev/shm/touch
bench/run --duration 5 --warmup 1 ROW
bench/run --duration 5 --warmup 1 --ceph ROW
```

In release 0.1's first table, `write` lasted 15 s and `overload` 10 s. Each point of `sweep` lasted 2 s, and the other
steady loads 5 s, which `quiet`, `zipf` and `vhost-depth-1` divide in two. Each followed ten wraps of the
journal, except `restart`. Most rows shrink the journal and the volumes; [rows.py](../../bench/harness/rows.py)
has the divisors.

Those builds differ from release 0.1 in code that no row exercises, with one exception: the build of
most runs in that table lacks two 4 KiB reads per checkpoint, and paces bulk writes, which
[costs `sequential` a tenth](../throttle.md#one-flusher-slower-than-its-peers). Some runs are from a
second idle VM. [The journal](../baseline.md#the-commits-of-release-01s-figures) names the commit of each.
Every run met the suite's conditions, and none is omitted.
