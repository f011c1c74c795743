# A fleet on one machine

`bench/fleet` runs a whole cluster on one machine: real node processes, gateways, a controller and
etcd, with every volume attached.

```sh
scripts/install-dependencies.sh bench && scripts/build.sh
bench/fleet --duration 6               # 60 nodes and 4,000 volumes: 1 minute, 3 GiB of memory
bench/fleet --duration 6 --nodes 600   # 40,000 volumes: 4 minutes, about 30 GiB
```

It prints every metric and writes `results.json` to `build/fleet-results` or `--output-directory`.
`--help` lists the sizes that can be changed. The exit code is 1 after an NBD error, a wrong read or a
failed [condition](#method), and the logs are then kept. A missed target does not change it.

## Results

One run of each size, before `status` assessed its volumes on several threads, with `--duration` 4 and 6, on an otherwise idle VM with 32 AMD EPYC cores. Release 0.1's figures are from two runs on such a VM, and
bold ones are worse than those or miss their target. The stores and etcd are on tmpfs, which is not durable, and the network is loopback. Connections are
authenticated with TLS and then continue unencrypted, as they do within one host.

| | 60 nodes | 600 nodes | 600 nodes, release 0.1 | Target |
|---|--:|--:|--:|--:|
| Volumes of 100 GiB; gateways | 4,000; 2 | 40,000; 8 | | |
| Create all volumes | 0.6 s | **8.3 s** | 6.2–6.6 s | 60 s |
| Replicas per node | all 200 | all 200 | all 200 | within 10% |
| Attach all volumes at once | 0.9 s | 10.4 s | 9.6–11.3 s | |
| `volume info` | 0.04 s | 0.03 s | | |
| `status`, idle; under load | 0.16; 0.21 s | **1.1; 1.5 s** | 0.7; 0.9 s | 1 s |
| `status`, a node paused; a rack killed | 0.78; 0.19 s | **1.5; 1.5 s** | | 1 s |
| `status --json`, idle; under load | 0.21; 0.23 s | **1.4; 1.7 s** | 1.0–1.2; 1.4–1.5 s | 1 s |
| Load, requests/s | 1,000 | 10,000 | 10,000 | |
| Longest stall, no fault | 4 ms | **44 ms** | 32–37 ms | |
| Longest stall, a node killed; returning | 6; 4 ms | **39; 40 ms** | 23; 28–30 ms | 100 ms |
| Longest stall, a rack of 20 killed | 37 ms | **76 ms** | 30–32 ms | 100 ms |
| Longest stall while the rack returns | 37 ms | **188 ms** | 130–292 ms | 100 ms |
| The rack restarted, until all replicas are current | 2.3 s | **4.6 s** | 4.1–4.2 s | |
| Every process killed, until all clients are served | 1.8 s | **19.5 s** | 13.2–14.6 s | 60 s |
| NBD errors and wrong reads | 0 | 0 | 0 | 0 |

The stalls need spare cores: a returning rack's TLS handshakes take the cores that all processes share here.

### Cost

| | 60 nodes | 600 nodes | 600 nodes, release 0.1 | Grows with |
|---|--:|--:|--:|---|
| Cores with no volumes | 0.11 | **0.91** | 0.42 | nodes |
| Cores with all volumes attached and idle | 0.23 | **2.31** | 1.97 | connections |
| of which etcd; the controller | 0.03; 0.04 | **0.34**; 0.02 | 0.20; 0.03 | nodes |
| Cores under load | 1.2 | **13.3** | 12.5–13.0 | requests |
| of which etcd | 0.11 | 1.0 | | busy nodes |
| etcd requests/s, idle | 30 | **310** | 184 | nodes |
| etcd transactions/s, idle; under load | 0; 60 | 0.4; 598 | 0; 597 | busy nodes |
| CPU-seconds to create; attach; restart | | **43**; 234; **492** | 30; 220–238; 314–364 | connections, volumes |
| Memory per node, under load | 14 MiB | 14 MiB | 15 MiB | |
| Gateway memory per volume, idle; under load | 37; 65 KiB | **36; 66 KiB** | 20; 57 KiB | |
| Controller memory, idle | 12 MiB | 56 MiB | 53–60 MiB | volumes |
| etcd memory, idle | 68 MiB | **450 MiB** | 219–228 MiB | volumes, nodes |

Each of a gateway's I/O loops has one connection to each store that its volumes use, so there are at most three per attached volume. Each costs a TLS handshake
and then a heartbeat every 2 s.

### 2,000 nodes

| Run | Result |
|---|---|
| 2,000 node processes without volumes, on that VM | They start in 17 s and take 3.0 cores. etcd takes 1.3 of them and 1.1 GiB. |
| The real controller and commands in the simulator, with 2,000 stub stores and 200,000 volumes of ten snapshots each, on a busy VM | Idle, all together take 0.08 cores. A replica that turns suspect gets a replacement after 10 s. `status` takes 8 CPU-seconds. |

The second row is `build/controller_test --gtest_also_run_disabled_tests --gtest_filter='*TwoThousandNodes'`. **No run has had 2,000 nodes under load.** By extrapolation,
their progress records take another 2.3 cores of etcd.

## Method

Each node has one sparse 24 TiB store with an 8 MiB journal, and racks have 20 nodes. One
`walbd bench` per gateway keeps an NBD connection to each of its
volumes. It writes the first 32 KiB of each, and then sends 4 KiB requests there in an open loop, 30%
of them reads, with Zipf rates of exponent 1 across the volumes. It checks every read, and reads all
blocks back at the end.

| Step | Condition |
|---|---|
| Measure the cluster without volumes, then run `volume create --count`. | Every volume exists, with its replicas in three racks. |
| Attach all volumes, and measure for long enough to include one survey of the controller. | Health is `ok`, and every volume has an owner. |
| Measure at a quarter of the load, then attach again and measure at the full load. | Every read was verified. |
| Pause a node and time `status`. Kill a node with SIGKILL for `--duration` and start it again. Then do so with a rack. | Health is `degraded` meanwhile, and then `ok`. |
| Kill the nodes, gateways, controller and etcd, and run `dev up`. | Each client reconnects once, and health returns to `ok`. |
| Run `volume verify` on the 32 busiest volumes. | Their replicas are identical. |

A stall is a time in which one volume has requests in flight and completes none. The restart ends with
the last stall of over 1 s. A `status` time is the median of three runs, or of those that start within 3 s. CPU time and memory are those
of the servers, etcd included, and memory is anonymous resident memory. etcd's traffic is read from its
metrics. `tests/cluster/test_fleet.py` runs the same steps with 12 nodes and 800 volumes.

## Limits

- SIGKILL closes a node's connections at once, and loses no unsynced writes here. Pauses and power
  cuts are tested on small clusters.
- While a node is paused or cut off, `status` takes at least 0.7 s until its lease ends, and 0.4 s afterwards.
- The volumes are nearly empty, so the restart time and the memory do not include a full store's.
  [The store benchmark](store-benchmark.md#one-full-node) measures one node with 20 TiB.
- A gateway starts 128 attaches at a time. Volumes without a quorum delay the others by 1 s per 128.
