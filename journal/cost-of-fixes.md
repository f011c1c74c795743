# What the correctness fixes after release 0.2 cost

Release 0.2 (6989fe2) against 38da3cd, as medians of three runs each on a busy host. Nothing was tuned.

- **`hosts-closed` is 27% slower:** 121,800 writes/s against 167,700. The ranges do not overlap. A write takes 37% more CPU time in a node, and 25% more in the gateway.
  On other VMs, [6b2fbe3](#the-earlier-measurement-of-6b2fbe3) had lost 49%, and [ff6824a](#the-earlier-measurement-of-ff6824a) 23% and 36%.
- `depth-1` rose from 56 to 70 µs, with neither build encrypting. The ranges overlap: 50 to 80, and 65 to 85.
- Device bytes per replica byte rose from 2.74 to 3.47 at depth 1, from 2.65 to 3.21 in `hosts-p99`, and from 2.10 to 2.14 in `hosts-closed`.
- The rate of `hosts-p99` is unsettled. The medians are 44,000 writes/s against 0.2's 47,700, and the best runs 55,900 against 86,800.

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

| Row | Metric | 1: 0.2 | 2: 38da3cd | 3: 0.2 | 4: 38da3cd | 5: 0.2 | 6: 38da3cd |
|---|---|--:|--:|--:|--:|--:|--:|
| All | vCPU wait for the host, s | 261 | **443** | 336 | 192 | 203 | 43 |
| `hosts-p99` | writes/s at 1 ms | 47,674 | 30,895 | 34,637 | 55,929 | 86,826 | 44,012 |
| | p99, ms | 0.69 | 0.71 | 0.58 | 0.87 | 0.95 | 0.91 |
| | p99.9, ms | 1.15 | 1.06 | 0.82 | 1.55 | 2.15 | 1.45 |
| | p99 of `nbdkit null`, ms | 0.19 | 0.15 | 0.32 | 0.17 | 0.27 | 0.16 |
| | cores of nodes and gateways | 14.7 | 11.0 | 10.1 | 19.7 | 25.3 | 17.5 |
| | node CPU, µs | 54.0 | 69.1 | 57.9 | 68.7 | 55.4 | 73.0 |
| | gateway CPU, µs | 146 | 149 | 118 | 146 | 126 | 178 |
| | device bytes per byte | 2.65 | 3.42 | 2.71 | 3.11 | 2.51 | 3.21 |
| | blocks per batch | 1.60 | 1.46 | 1.48 | 1.84 | 2.06 | 1.69 |
| `hosts-closed` | writes/s | 156,390 | 101,384 | 171,596 | 132,285 | 167,747 | 121,831 |
| | p99, ms | 4.5 | 5.9 | 2.9 | 3.5 | 4.0 | 4.0 |
| | cores of nodes and gateways | 26.1 | 24.3 | 26.9 | 26.1 | 27.2 | 25.9 |
| | node CPU, µs | 29.8 | 44.2 | 27.8 | 36.3 | 28.2 | 38.6 |
| | gateway CPU, µs | 77.3 | 107.4 | 73.2 | 88.7 | 77.4 | 96.5 |
| | device bytes per byte | 2.10 | 2.18 | 2.10 | 2.12 | 2.11 | 2.14 |
| | blocks per batch | 11.1 | 12.2 | 11.3 | 13.6 | 11.1 | 13.6 |
| | steal time, cores | 0.72 | **1.69** | 0.15 | 0.02 | 0.10 | 0.03 |
| `depth-1` | mean, µs | 80.0 | 65.0 | 55.8 | 69.7 | 49.9 | 85.1 |
| | p99, µs | 254 | 177 | 147 | 194 | 137 | 270 |
| | node CPU, µs | 72.4 | 65.5 | 56.0 | 68.9 | 49.9 | 72.5 |
| | gateway CPU, µs | 80.0 | 65.2 | 56.0 | 70.0 | 50.0 | 85.6 |
| | device bytes per byte | 2.74 | 3.47 | 2.74 | 3.47 | 2.74 | 3.47 |
| | blocks per batch | 1.42 | 1.41 | 1.41 | 1.41 | 1.41 | 1.41 |

The vCPUs waited for more than 190 s in five runs. The `hosts-closed` of run 2 failed `machine_idle`, and no other condition failed.
The medians include that run. Without it, `hosts-closed` is 24% slower.

## Likely causes

These are inferences. Nothing was profiled, and only one fix was measured alone.

| Difference | Likely cause |
|---|---|
| `hosts-closed` | [One jemalloc arena for all threads](bugs/gateway_threads_keep_freed_memory.md) cost 5 to 12% when measured alone. |
| `hosts-closed` since 6b2fbe3 | The smaller loss is unexplained. 22 commits changed `src/` in between, and the VMs differed. One of them set the allocator's `dirty_decay_ms:1000`, which was not measured alone. |
| Device bytes | [One parity block per batch](bugs/known4_damaged_last_batch.md). At 1.41 blocks a batch it predicts 0.71 more, and `depth-1` shows 0.73. In `hosts-closed`, larger batches offset most of it. |
| Node CPU, and `depth-1` | [A hash of each written block](bugs/torn_batch_stale_payload.md), and computing and writing the parity. Polling also counts for more at a lower rate. |
| Gateway CPU | In `hosts-closed` the gateways use 11 to 12.5 cores with either build, which suggests polling. They also [copy each small payload once more](bugs/small_reads_pin_gateway_memory.md). |

## The earlier measurement of 6b2fbe3

Commit 6b2fbe3 had one arena, and did not yet set `dirty_decay_ms:1000`. The method was the same, on another such VM.

| Row | Metric | 1: 0.2 | 2: 6b2fbe3 | 3: 0.2 | 4: 6b2fbe3 | 5: 0.2 | 6: 6b2fbe3 |
|---|---|--:|--:|--:|--:|--:|--:|
| All | vCPU wait for the host, s | **257** | 18 | 25 | 8 | 14 | 1 |
| `hosts-p99` | writes/s at 1 ms | 26,312 | 34,723 | 64,103 | 64,284 | 92,106 | 64,900 |
| `hosts-closed` | writes/s | 133,152 | 88,123 | 172,037 | 87,340 | 194,152 | 93,089 |
| | node CPU, µs | 32.8 | 50.3 | 27.9 | 51.2 | 24.9 | 48.4 |
| | gateway CPU, µs | 83.5 | 127.4 | 71.6 | 129.1 | 64.2 | 122.8 |
| `depth-1` | mean, µs | 50.8 | 67.7 | 51.0 | 66.2 | 53.1 | 59.4 |

The host disturbed run 1, whose `hosts-closed` failed `machine_idle`. That row was 49% slower, or 52% without run 1. Most of that loss is unexplained.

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
In `depth-1`, ff6824a [encrypted](bugs/dev_ignores_encrypt_local_false.md) and 0.2 did not. With both encrypted, the ranges nearly coincided.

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

## The fixes after release 0.4

`bench/run hosts-closed` on tmpfs, on an idle 32-core AMD EPYC VM, three alternating runs. The first run of the release
failed the check for an idle machine.

| | ed6bdb55 | 0f4f8376 |
|---|--:|--:|
| Thousands of writes/s | 148, 169, 169 | 165, 175, 177 |
| Write p99, ms | 6.1, 6.0, 5.6 | 5.9, 5.6, 5.5 |
| Node µs a replica write | 32.5, 28.8, 29.2 | 29.7, 28.0, 28.3 |
