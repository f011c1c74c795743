# What the correctness fixes after release 0.2 cost

Release 0.2 (6989fe2) against 6b2fbe3, as medians of three runs each. Nothing was tuned.

- **`hosts-closed` is 49% slower:** 88,100 writes/s against 172,000. A write takes 80% more CPU time in a node, and 78% more in the gateway.
  [An earlier commit](#the-earlier-measurement-of-ff6824a) had lost only 23% and 36%.
- `depth-1` rose from 51 to 66 µs, with neither build encrypting. The ranges do not overlap.
- Device bytes per replica byte rose from 2.74 to 3.47 at depth 1, and from 2.59 to 3.09 in `hosts-p99`. They fell from 2.12 to 1.99 in `hosts-closed`.
- The rate of `hosts-p99` is unsettled. Both medians are about 64,000 writes/s, but 0.2's includes a disturbed run, and its best run reached 92,100 against 64,900.

## Method

One otherwise idle VM with 32 AMD EPYC vCPUs, 128 GiB and Linux 6.18, on a shared host. The commits ran alternately, 0.2 first, three times each,
with no discarded run. Each used its own suite and load generator, and its own format version. In each checkout:

```sh
scripts/install-dependencies.sh bench && scripts/build.sh
dd if=/dev/zero of=/dev/shm/touch bs=1M count=48000; rm /dev/shm/touch
bench/run --duration 5 --warmup 1 hosts-p99 hosts-closed depth-1   # each run
```

## Every run

The columns are in the order of the runs. CPU time is per replica write for a node and per write for the gateway, and includes polling.

| Row | Metric | 1: 0.2 | 2: 6b2fbe3 | 3: 0.2 | 4: 6b2fbe3 | 5: 0.2 | 6: 6b2fbe3 |
|---|---|--:|--:|--:|--:|--:|--:|
| All | vCPU wait for the host, s | **257** | 18 | 25 | 8 | 14 | 1 |
| `hosts-p99` | writes/s at 1 ms | 26,312 | 34,723 | 64,103 | 64,284 | 92,106 | 64,900 |
| | p99, ms | 0.77 | 0.97 | 0.90 | 0.79 | 0.97 | 0.98 |
| | p99.9, ms | 1.62 | 2.20 | 1.92 | 1.33 | 1.88 | 1.44 |
| | p99 of `nbdkit null`, ms | 0.17 | 0.19 | 0.28 | 0.17 | 0.41 | 0.20 |
| | cores of nodes and gateways | 10.0 | 14.7 | 19.8 | 18.1 | 25.3 | 18.9 |
| | node CPU, µs | 76.0 | 84.0 | 60.6 | 52.6 | 52.4 | 56.0 |
| | gateway CPU, µs | 154 | 172 | 126 | 125 | 118 | 123 |
| | device bytes per byte | 2.74 | 3.31 | 2.59 | 3.09 | 2.50 | 2.99 |
| | blocks per batch | 1.44 | 1.58 | 1.76 | 1.89 | 2.09 | 2.08 |
| `hosts-closed` | writes/s | 133,152 | 88,123 | 172,037 | 87,340 | 194,152 | 93,089 |
| | p99, ms | 5.5 | 5.3 | 2.9 | 4.8 | 2.4 | 4.5 |
| | cores of nodes and gateways | 24.2 | 24.5 | 26.7 | 24.7 | 27.0 | 24.9 |
| | node CPU, µs | 32.8 | 50.3 | 27.9 | 51.2 | 24.9 | 48.4 |
| | gateway CPU, µs | 83.5 | 127.4 | 71.6 | 129.1 | 64.2 | 122.8 |
| | device bytes per byte | 2.12 | 2.00 | 2.12 | 1.99 | 2.10 | 1.93 |
| | blocks per batch | 9.0 | 16.8 | 10.7 | 19.0 | 11.0 | 18.8 |
| | steal time, cores | **2.30** | 0.29 | 0.28 | 0.62 | 0.02 | 0.02 |
| `depth-1` | mean, µs | 50.8 | 67.7 | 51.0 | 66.2 | 53.1 | 59.4 |
| | p99, µs | 139 | 182 | 139 | 185 | 142 | 167 |
| | node CPU, µs | 51.2 | 68.1 | 51.4 | 64.0 | 53.5 | 59.3 |
| | gateway CPU, µs | 51.1 | 68.1 | 51.3 | 66.6 | 53.4 | 59.5 |
| | device bytes per byte | 2.74 | 3.47 | 2.74 | 3.46 | 2.74 | 3.47 |
| | blocks per batch | 1.41 | 1.41 | 1.41 | 1.41 | 1.41 | 1.40 |

The host disturbed run 1, whose `hosts-closed` failed `machine_idle`. No other condition failed. The medians include that run, which favors 6b2fbe3:
without it, `hosts-closed` is 52% slower. Neither the vCPU wait nor a condition explains the low `hosts-p99` of run 2.

## Likely causes

These are inferences. Nothing was profiled, and only one fix was measured alone.

| Difference | Likely cause |
|---|---|
| `hosts-closed` since ff6824a | [One jemalloc arena for all threads](bug-gateway_threads_keep_freed_memory.md) cost 5 to 12% when measured alone. The rest is unexplained. About 70 other commits changed `src/` in between, and the VMs differed. |
| Device bytes | [One parity block per batch](bug-known4_damaged_last_batch.md). At 1.41 blocks a batch it predicts 0.71 more, and `depth-1` shows 0.73. In `hosts-closed`, larger batches offset it. |
| Node CPU, and `depth-1` | [A hash of each written block](bug-torn_batch_stale_payload.md), and computing and writing the parity. Polling also counts for more at a lower rate. |
| Gateway CPU | In `hosts-closed` the gateways use 11 to 12.5 cores with either build, which suggests polling. They also [copy each small payload once more](bug-small_reads_pin_gateway_memory.md). |

## The earlier measurement of ff6824a

Commit ff6824a still had an arena for each thread. The method was the same, on another such VM, with four runs each and the row `depth-1-tls` too.

| Row | Metric | 1: 0.2 | 2: ff6824a | 3: 0.2 | 4: ff6824a | 5: 0.2 | 6: ff6824a | 7: 0.2 | 8: ff6824a |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| All | vCPU wait for the host, s | 44 | 5 | 34 | **982** | **774** | **1,033** | 36 | 96 |
| `hosts-p99` | writes/s at 1 ms | 68,348 | 70,461 | 98,131 | 0 | 6,787 | 0 | 76,634 | 41,277 |
| `hosts-closed` | writes/s | 166,048 | 127,988 | 168,703 | 57,978 | 40,808 | 54,027 | 163,687 | 106,014 |
| | node CPU, µs | 28.3 | 36.7 | 27.6 | 64.6 | 70.0 | 67.7 | 28.6 | 41.8 |
| | gateway CPU, µs | 74.2 | 90.7 | 71.7 | 140.0 | 152.0 | 156.4 | 74.5 | 102.0 |
| `depth-1` | mean, µs | 56.7 | 74.8 | 62.9 | 92.7 | 63.9 | 69.1 | 51.9 | 80.7 |
| `depth-1-tls` | mean, µs | 63.1 | 66.2 | 84.2 | 89.2 | 87.7 | 68.6 | 65.8 | 71.7 |

The host disturbed runs 4 to 6, whose `hosts-closed` failed `machine_idle`. In runs 4 and 6, no rate held a p99 of 1 ms.
In `depth-1`, ff6824a [encrypted](bug-dev_ignores_encrypt_local_false.md) and 0.2 did not. With both encrypted, the ranges nearly coincided.

## Before release 0.2

Release 0.1 against 061b0fa, before release 0.2, on another VM: the median and the range of three alternating runs each. Targets in bold are missed.

| Row | Metric | Target | Release 0.1 | 061b0fa |
|---|---|--:|--:|--:|
| `hosts-p99` | writes/s at a p99 of 1 ms, beside 30% reads | **150,000** | 29,600 (24,700 to 32,500) | 75,100 (68,100 to 87,600) |
| | p99.9, ms | ≤ 3 | 1.2 (1.2 to 1.9) | 1.5 (1.2 to 2.9) |
| | p99 of `nbdkit null` at that rate, ms | | 0.15 (0.14 to 0.16) | 0.28 (0.23 to 0.47) |
| | cores of nodes and gateways | | 7.5 (7.5 to 9.1) | 23.5 (20.8 to 25.5) |
| | device bytes per replica byte | **≤ 2.2** | 2.67 (2.58 to 2.71) | 2.59 (2.55 to 2.61) |
| `hosts-closed` | writes/s | **300,000** | 57,700 (55,600 to 64,900) | 177,700 (173,700 to 190,400) |
| | node CPU per replica write, µs | **≤ 13** | 17.5 (15.6 to 18.1) | 27.2 (25.5 to 27.4) |
| | gateway CPU per write, µs | **≤ 30** | 63 (55 to 69) | 71 (66 to 73) |
| | p99, ms | | 7.0 (5.8 to 7.1) | 2.7 (2.5 to 2.9) |
| `depth-1` | mean, µs | **≤ 55** | 53 (48 to 60) | 55.3 (53 to 56) |

The rate comes from more threads, and CPU time per write, which includes polling, is higher. Near these rates the VM has no idle
vCPU, and [that is the limit](device-threads.md#what-limits-it-now). A journal batch has a 4 KiB header, and holds about two blocks.

The VM had 32 AMD EPYC vCPUs and Linux 6.18, and its memory was touched first. Its vCPUs waited for the host for 21 to 70 s in each run
of 061b0fa, and for at most 8 s in those of 0.1. All runs met the suite's conditions:

```sh
scripts/install-dependencies.sh bench && scripts/build.sh
bench/run --walbd SERVER_BINARY --client build/walbd --duration 5 --warmup 1 hosts-p99 hosts-closed depth-1
```
