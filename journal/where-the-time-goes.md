# Where the time goes at full size

**Question.** With the whole fleet on separate machines, under the fleet load up to and beyond saturation: how far is walbd
from the bare network, which machines are busy with what, and why are the last hosts last? One machine cannot answer it,
because 600 nodes leave it no cores for a load. [`bench/phases`](benchmark-rows.md#separate-machines) records the run.

The latest tables are those of [180 saturated nodes](saturated-fleet.md#180-nodes-where-the-time-goes), [block devices](block-device-latency.md), [a full node](compaction-pacing.md) and
[one volume](parallel-sends.md#where-the-time-goes). The runs below precede them.

## 372 nodes at f941dda, before shards

**This is 62% of the full size, because no more than 500 machines were available:** 372 nodes of one core, 124 hosts of two and
three control machines. The ratios are those of the intended fleet: 24,800 volumes of 100 GiB, 200 replicas on each node, 200 volumes on each host.

- The machines are VMs whose processors differ by up to 1.4 times from the median. Their network is tunnelled in software on their
  own cores, with round trips of 2 ms or more, and they lose up to a third of their time to the hypervisor. So the run shows how walbd
  behaves on saturated, uneven machines. It does not show the 150,000 writes/s of a real node.
- Each store is a sparse file on ext4 with a 128 MiB journal. The load addresses 2 MiB of each volume, and every byte is encrypted.
- It is one run. 24.3 million blocks were read and checked, with no mismatch, error or reconnect. The replicas were not compared afterwards.

**The limit** is the same load generator on the same machines against `nbdkit null` on every node, over 600 connections from each host. It
sends each write's three copies and each read once, with no encryption, disk, confirmation or commit mark. Its writes are divided by three.
Its latency is that of one node, and walbd's that of the second of three.

| Phase | Half, 90% and the last host done, s | The limit, s | Until 90%, nodes: computing, sending, disk, idle, stolen | The same, hosts | Why the last were last |
|---|--:|--:|--:|--:|---|
| Attach 24,800 volumes | 1.6, 2.8, 7.6 | 1.1, 1.8, 2.9 | 8%, 38%, 0%, 40%, 13% | 13%, 32%, 0%, 39%, 16% | Slower machines: 25% stolen against 10%, and processors a fifth slower |
| Write 48 GiB sequentially | 17.3, 21.1, 22.4 | 13.4, 13.8, 50.1 | 7%, 42%, 1%, 32%, 19% | 7%, 37%, 0%, 38%, 18% | Waiting for nodes, which throttled for 41% of the time. The last hosts were like the first |
| **34,320 random writes a host, with 30% reads** | **8.6, 10.7, 15.0** | **4.9, 6.6, 9.0** | 7%, 61%, 0%, 1%, 32% | 10%, 56%, 0%, 5%, 29% | Slower machines: 38% stolen against 27%, and 2.5 times the retransmissions |
| Read everything back | 3.0, 3.9, 9.9 | not measured | 5%, 38%, 0%, 45%, 12% | 8%, 37%, 0%, 41%, 15% | Slower machines: 35% stolen against 13% |

"Computing" is the servers' user time and the load generator. "Sending" is the servers' system time, which includes their disk calls, and the
kernel, the tunnel and the sampler. "Disk" is idle time with a disk request pending. The random writes are the first of a 15 s closed loop, so
the hosts that were done kept loading the nodes. In the sequential phase half, 90% and all of the nodes had their data after 16, 17 and 25 s.
The last tenth had no more data than the others, and their journal writes took 17 ms against 10.

| Offered writes/s | Completed | Median host's write: typical, slowest 1% | Worst host's slowest 1% | The limit, median host | Nodes idle; at the limit | Journal write |
|--:|--:|--:|--:|--:|--:|--:|
| 43,400 | 43,415 | 3.6 ms, 18 ms | 0.7 s | 2.1 ms, 18 ms | 48%; 74% | 0.8 ms |
| 173,600 | 171,849 | 40 ms, 117 ms | 13.8 s | 3.7 ms, 147 ms | 8%; 46% | 3.1 ms |
| 347,200 | 316,460 | 122 ms, 8.2 s | 12.3 s | 11 ms, 0.8 s | 3%; 25% | 7.7 ms |
| Closed loop, depth 8 | **448,125** | 298 ms, 1.1 s | 1.7 s | **841,400 writes/s**; 183 ms, 0.6 s | 1%; 2% | 14 ms |
| 1,736,000 | 459,351 | 4.8 s, 15 s | 16.8 s | | 1% | 14 ms |

### What it shows

1. **The peak is 1.9 times the limit's time, and the machines are busy, mostly with packets.** The disks are never the wait. So each machine
   needs fewer messages for a write, before it needs less computing.
2. **Quiet volumes cost the most for each write.** At 43,400 writes/s a volume writes twice a second, so nearly every write has its own commit
   mark, to three nodes, and each volume reports its activity each second. The machines sent 2.3 times the limit's TCP segments, and the nodes'
   processes spent 348 µs on a replica write, against 50 at the peak. The nodes were saturated at 38% of the peak rate, where the limit's were
   half idle: that is the step from 3.7 to 40 ms. The segment counts may include the tunnel's own, and only walbd's run had a metrics scrape each second.
3. **A saturated node throttles although its disk is idle:** for 69% of the closed loop, with journals about half full. The flusher competes with the
   connections for one core. That is an inference: no profile was taken.
4. **Overload keeps the rate, and loses the third copy.** At four times the capacity the rate held. But `status` showed up to 9,064 degraded volumes
   in the closed loop, with every node up, and 1,494 in the sequential phase. Gateways left at least 539 replicas behind as too slow. None was
   unavailable, and all were current when `status` was next run, four minutes after the load. It showed one node as down in 6 of 20 samples.
5. **Some machines are always slow.** Even at the lowest rate, nine nodes lost over half of their time to the hypervisor, and one took 17 ms for a
   journal write. The limit has the same kind of tail, so this run cannot tell how much of walbd's is its own.

### What went wrong

The limit's first run failed on 92 hosts, because `nbdkit` was not running on one node, and the recorder reported only a broken pipe. It now reports the
load generator's error. The table has the second run, in which one or two hosts started some steps late.

## 372 nodes at 28540e1, with shards and the write pacer

**Question.** Do the new pacer and background budget keep three current replicas on saturated, uneven machines, and have fewer marks moved the point at which the
nodes saturate? The run is the same as above, on other machines.
Their least round trip was 3 ms instead of 2, and their limit is 11% lower. Each store had two shards on its one core, so the run cannot show what threads gain.
22.3 million blocks were checked, with no mismatch, error or reconnect.

| Phase | Half, 90% and the last host done, s | The limit, s | Until 90%, nodes: computing, sending, disk, idle, stolen | The same, hosts | Why the last were last |
|---|--:|--:|--:|--:|---|
| Attach | 1.9, 2.2, 4.1 | 0.6, 0.7, 1.6 | 7%, 36%, 1%, 47%, 9% | 14%, 34%, 0%, 38%, 14% | Slower machines: 17% stolen against 9% |
| Write sequentially | 21.8, 22.7, 31.2 | 17.2, 17.7, 17.8 | 6%, 54%, 1%, 15%, 24% | 9%, 47%, 0%, 27%, 18% | Slower machines: 25% stolen against 17% |
| **33,617 random writes a host, with 30% reads** | **13.1, 14.0, 15.0** | **5.6, 6.0, 8.7** | 6%, 61%, 0%, 0%, 32% | 9%, 54%, 0%, 8%, 28% | Almost no tail: all wait for the nodes |
| Read everything back | 3.4, 4.0, 7.5 | not measured | 5%, 36%, 0%, 47%, 11% | 7%, 34%, 0%, 47%, 12% | Slower machines: 23% stolen against 12% |

| Offered writes/s | Completed | Median host's write: typical, slowest 1% | Worst host's slowest 1% | The limit, median host | Nodes idle; at the limit | Journal write |
|--:|--:|--:|--:|--:|--:|--:|
| 43,400 | 43,447 | 3.4 ms, 14 ms | 0.25 s | 1.8 ms, 13 ms | 48%; 76% | 0.8 ms |
| 173,600 | 172,921 | 50 ms, 199 ms | 6.7 s | 2.8 ms, 81 ms | 7%; 43% | 4.8 ms |
| 347,200 | 302,669 | 173 ms, 9.3 s | 11.9 s | 33 ms, 3.2 s | 2%; 14% | 14 ms |
| Closed loop, depth 8 | **317,984** | 526 ms, 1.7 s | 2.1 s | **746,900 writes/s**; 201 ms, 0.7 s | 1%; 2% | 19 ms |
| 1,736,000 | 327,843 | 6.7 s, 16 s | 16.3 s | | 1% | 18 ms |

- **The peak got worse: 2.3 times the limit's time, against 1.9.** The stores throttled for 81% of the closed loop, against 69%. The cause is not isolated. The candidates are the
  flusher's shorter steps and smaller window on a saturated core, journals of half the size, and the pacer. One node on one core, with each of them reverted, can decide that.
- **More replicas stay current, but not all.** At most 2,792 volumes were degraded, against 9,064, and all were current within 35 s of the last such peak.
- **Quiet volumes gained little.** The lowest rate took 2.0 times the limit's segments, against 2.3, and the nodes saturate at the same rate.
- While the limit's load saturated the same machines, `status` counted up to six nodes as down, and 14 idle volumes as unavailable.
