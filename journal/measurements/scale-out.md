# Scale-out

These figures date from release 0.1. They come from separate virtual machines, deployed with TLS and three etcd
members. [Scale](fleet.md) has a whole fleet on one machine, and [performance](development-builds.md) the
peak rates.

**The network is the bottleneck here.** It is tunnelled in software on the machines' own cores, with
round trips of 1 to 5 ms and about 0.5 Gbit/s a connection. The processors (AMD EPYC) vary by up to a
factor of two between machines. The figures show the shape of scaling and the behavior under faults,
and not what a node can do. Each store is a file on ext4, with a 256 MiB journal.

## Throughput

Storage nodes have 2 cores. There is one 4-core client machine with a gateway for every three of them.
Each client writes 4 KiB at random to 32 prefilled volumes of 64 MiB, at depth 8:

```sh
walbd bench --uri URI... --overwrite --depth 8 --threads 1 --poll-us 0 --warmup 3 --duration 10
```

The bare network is the same load generator against `nbdkit null` on every storage node, without TLS
and with three times as many requests in flight. Its rate is divided by three. The two alternate, and a
cell gives the median and the range of three runs.

| Storage nodes | Writes/s | Per node | Of linear from 3 | Bare network, writes/s | Share of it | Bare network, 256 KiB requests |
|--:|--:|--:|--:|--:|--:|--:|
| 3 | 16,000 (15,600 to 16,300) | 5,300 | | 21,300 | 75% | 2.1 Gbit/s |
| 12 | 80,500 (77,000 to 82,400) | 6,700 | 125% | 94,200 | 85% | 15 Gbit/s |
| 48 | 274,000 (273,400 to 281,100) | 5,700 | 107% | 332,400 | 82% | 86 Gbit/s |

The target is 90% of linear. It is met from 3 nodes, but that baseline is a single client machine, and
the clients of one run differ by up to a factor of 1.7. From 12 to 48 nodes walbd scales at 85% and the
bare network at 88%. Another cluster of 48 nodes gave 287,500 writes/s (280,200 to 288,600).

Health was sampled once in each run, and was `ok`. A shorter run with 30% reads verified every block that it wrote, at
each size.

## Latency

One volume at depth 1 on three nodes, beside a 4 KiB round trip to `nbdkit null` on each of them. A
write waits for the second reply. A synchronous 8 KiB direct write took 0.50, 0.75 and 1.01 ms on the
three nodes. All figures are means.

| Run | Second-shortest round trip | Plus a sync of 0.75 ms | Write | Ratio |
|--:|--:|--:|--:|--:|
| 1 | 2.61 ms | 3.36 ms | 3.63 ms | 1.08 |
| 2 | 2.89 ms | 3.64 ms | 4.19 ms | 1.15 |
| 3 | 2.49 ms | 3.24 ms | 3.14 ms | 0.97 |

## Restoring three replicas

One machine is destroyed, with 32 replicas and 2 GiB of data, and no client is attached. The time runs
from the controller's first copy to its last replacement, so it excludes `node_down_timeout_seconds`.
Each size was run once.

| Storage nodes | Time | Rate | Limited by |
|--:|--:|--:|---|
| 4 | 22.3 s | 92 MiB/s | One node receives everything |
| 12 | 3.8 s | 540 MiB/s | |
| 48 | 2.3 s | 900 MiB/s | The slowest single copy of 64 MiB |

## 600 machines

One run: 600 storage nodes of one core in 30 racks, three control machines and 17 client machines of
4 cores. Each node has a sparse 15 TiB store with `overcommit_ratio = 1.6`, and
`node_down_timeout_seconds` is 60. All 40,000 volumes of 100 GiB are attached, and hold 256 KiB each.
The load is an open loop of 10,200 requests/s of 4 KiB, 30% of them reads, with Zipf rates across each
client's volumes.

| Step | Result | Target |
|---|--:|--:|
| From etcd's start until 600 nodes are up | 3 s | |
| Create 40,000 volumes | 17.8 s | 60 s |
| Replicas per node | 199 to 201 | within 10% |
| Attach all volumes at once | 3 to 6 s | |
| `status`, idle and under load | **1.1 s** and 0.8 s | 1 s |
| `status` with dead nodes | **2.0 to 3.7 s** | 1 s |
| Median write latency, by client | 3.2 to 8.3 ms | |
| Longest stall, no fault | 95 ms | |
| Longest stall, a node and an etcd member destroyed | 83 ms | 100 ms |
| Longest stall, a rack loses power for 15 s and returns | 68 ms | 100 ms |
| Longest stall, a rack destroyed and rebuilt | 88 ms, with the exception below | 100 ms |
| A node destroyed: first copy after, and 200 replicas replaced in | 76 s, 0.5 s | |
| A rack destroyed: first copy after, and 4,009 replicas replaced in | 103 s, 6.5 s | |
| All 579 remaining nodes lose power, and are started about 5 s later: longest stall | 8.5 s | 60 s |
| Blocks verified; wrong reads, NBD errors and reconnects | 3.6 million; 0 | 0 |

- Three clients also ran the promise check, without a rate limit. When it read its volumes back, 7 s and
  75 s after the rack was destroyed, those three stalled for 0.6 to 1.3 s. The other 14 never stalled
  for more than 92 ms before the last step.
- The measured build noticed an expired timeout up to 40 s late, and its `status` waited 2 s for a silent
  store. The first-copy times and `status` with dead nodes have not been measured on the current one.
- The volumes are nearly empty, so the rebuild and restart times are those of the control plane.
- At 51,000 requests/s the tunnels of the client machines saturated. One had round trips of up to 8 s,
  and about 130 of its volumes were degraded until the load ended. No read was wrong.

| Process under that load | Cores | Memory |
|---|--:|--:|
| A gateway with 2,353 volumes and 1,200 connections to stores | 0.4 | 120 MiB |
| The leading controller | under 0.01 | 72 MiB |
| The etcd member that all clients use, at 51,000 requests/s | 0.6 | 332 MiB |
| A node, at 51,000 requests/s | 0.07 | 42 MiB |

## Promises under faults

`check_deployment.py` recorded clients that stay on one gateway, only write,
move between gateways, or compete for one volume. It then read every block, checked the record and ran
`volume verify`. No run below had a violation, an error reply or differing replicas.

| Storage nodes | Volumes | Faults |
|--:|--:|---|
| 5 | 8 | A paused node and a paused gateway; a split of the cluster; a one-way partition from all nodes; a partition from etcd; 100 ms round trips with 3% loss, reordering and duplicates while a node loses power; a power cut of all nodes and etcd with the gateways killed, and then one node destroyed |
| 48 | 12 | Partitions of 4 to 15 s between NBD clients and their gateways, also one-way; a node destroyed; power cuts of 8 and of 39 nodes; the machine of an etcd member and the leading controller destroyed |
| 600 | 32 | The faults of the table above |

| Promise | How the record shows it |
|---|---|
| P1 | No acknowledged write was lost after power cuts that drop unsynced data, also with a disk lost afterwards. |
| P2, P3 | Every read fits the order of the acknowledged writes, across connections and gateways. |
| P4 | Replicas that replayed or resynced are identical to their peers. |
| P5 | Requests without a quorum waited, and none failed. No journal or disk was made to fill. |
| P6 | Every volume returned to three replicas with no operator. No old copy of a disk was restored. |

The [journal](../separate-machines.md) has the bugs that earlier runs found.

## Limits

- Writes of 1 MiB that saturate the network run at the rate of a volume's slowest node, so that all
  three replicas stay current. A node with less than about a fifth of its peers' bandwidth, or less than
  1.3 MiB/s for each such volume, can be left behind. That is measured only in the simulator.
- An NBD client that waits for replies does not notice that a remote gateway's machine has lost power,
  unless it has a timeout or TCP keepalives of its own.
- The systemd units were not used: these machines have no systemd, and ran the same commands directly.
