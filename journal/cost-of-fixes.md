# What the correctness fixes after release 0.2 cost

Release 0.2 (6989fe2) against ff6824a. Nothing was tuned. In the runs that the host did not disturb:

- `hosts-closed` is 23% and 36% slower than 0.2's median. A write takes 30% and 47% more CPU time in a node, and 22% and 37% more in the gateway.
- Device bytes per replica byte rose from 2.74 to 3.46 at depth 1, and from 2.58 to 3.00 and 3.28 in `hosts-p99`. They did not rise in `hosts-closed`.
- The rate of `hosts-p99` is unsettled: one run is within 0.2's range, and one is 46% below its median.
- `depth-1` rose from 60 to 78 µs, but ff6824a [encrypts in that row](bug-dev_ignores_encrypt_local_false.md) and 0.2 does not. With both
  encrypted, the ranges nearly coincide.

Only two runs of ff6824a were undisturbed, so the sizes of these differences are uncertain.

## Method

One otherwise idle VM with 32 AMD EPYC vCPUs, 128 GiB and Linux 6.18, on a shared host. The commits ran alternately, 0.2 first, four times each,
with no discarded run. Each used its own suite and load generator, and its own format version. In each checkout:

```sh
scripts/install-dependencies.sh bench && scripts/build.sh
dd if=/dev/zero of=/dev/shm/touch bs=1M count=48000; rm /dev/shm/touch
bench/run --duration 5 --warmup 1 hosts-p99 hosts-closed depth-1 depth-1-tls   # each run
```

## Every run

The columns are in the order of the runs. CPU time is per replica write for a node and per write for the gateway, and includes polling.

| Row | Metric | 1: 0.2 | 2: ff6824a | 3: 0.2 | 4: ff6824a | 5: 0.2 | 6: ff6824a | 7: 0.2 | 8: ff6824a |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| All | vCPU wait for the host, s | 44 | 5 | 34 | **982** | **774** | **1,033** | 36 | 96 |
| `hosts-p99` | writes/s at 1 ms | 68,348 | 70,461 | 98,131 | 0 | 6,787 | 0 | 76,634 | 41,277 |
| | p99, ms | 0.85 | 0.90 | 0.91 | 1.83 | 0.89 | 2.61 | 0.88 | 0.90 |
| | p99.9, ms | 1.66 | 1.50 | 1.73 | 4.05 | 2.31 | 4.82 | 2.09 | 1.55 |
| | p99 of `nbdkit null`, ms | 0.30 | 0.31 | 1.02 | 0.42 | 0.90 | 0.29 | 0.29 | 0.19 |
| | cores of nodes and gateways | 21.1 | 23.0 | 25.7 | 2.1 | 7.0 | 1.7 | 22.9 | 16.5 |
| | node CPU, µs | 61.4 | 64.9 | 50.0 | 243.7 | 148.9 | 294.0 | 58.1 | 73.3 |
| | gateway CPU, µs | 125 | 132 | 112 | 554 | 583 | 726 | 124 | 180 |
| | device bytes per byte | 2.60 | 3.00 | 2.49 | 4.53 | 3.19 | 4.67 | 2.58 | 3.28 |
| | blocks per batch | 1.75 | 2.05 | 2.13 | 1.07 | 1.09 | 1.05 | 1.80 | 1.60 |
| `hosts-closed` | writes/s | 166,048 | 127,988 | 168,703 | 57,978 | 40,808 | 54,027 | 163,687 | 106,014 |
| | p99, ms | 3.5 | 3.5 | 3.9 | 9.7 | 12.6 | 10.6 | 3.7 | 6.6 |
| | node CPU, µs | 28.3 | 36.7 | 27.6 | 64.6 | 70.0 | 67.7 | 28.6 | 41.8 |
| | gateway CPU, µs | 74.2 | 90.7 | 71.7 | 140.0 | 152.0 | 156.4 | 74.5 | 102.0 |
| | device bytes per byte | 2.08 | 2.05 | 2.10 | 2.22 | 2.15 | 2.21 | 2.12 | 2.11 |
| | blocks per batch | 10.9 | 15.2 | 10.6 | 8.7 | 7.7 | 10.1 | 10.4 | 8.2 |
| | steal time, cores | 0.57 | 0.05 | 0.80 | **6.04** | **9.98** | **5.69** | 0.54 | 0.01 |
| `depth-1` | mean, µs | 56.7 | 74.8 | 62.9 | 92.7 | 63.9 | 69.1 | 51.9 | 80.7 |
| | node CPU, µs | 56.9 | 71.6 | 57.5 | 81.4 | 63.6 | 69.4 | 52.3 | 70.9 |
| | gateway CPU, µs | 56.9 | 75.2 | 63.0 | 93.2 | 64.0 | 69.2 | 52.1 | 81.1 |
| | device bytes per byte | 2.74 | 3.46 | 2.74 | 3.47 | 2.74 | 3.47 | 2.74 | 3.46 |
| | blocks per batch | 1.41 | 1.41 | 1.41 | 1.41 | 1.41 | 1.40 | 1.41 | 1.41 |
| `depth-1-tls` | mean, µs | 63.1 | 66.2 | 84.2 | 89.2 | 87.7 | 68.6 | 65.8 | 71.7 |
| | node CPU, µs | 63.3 | 65.7 | 74.1 | 75.8 | 72.4 | 68.5 | 64.6 | 67.2 |
| | gateway CPU, µs | 63.3 | 66.4 | 83.9 | 89.7 | 88.2 | 68.8 | 66.1 | 72.1 |
| | device bytes per byte | 2.74 | 3.47 | 2.74 | 3.46 | 2.74 | 3.47 | 2.74 | 3.47 |

The host disturbed runs 4 to 6, whose `hosts-closed` failed `machine_idle`. No other condition failed. Their `hosts-p99` counts by the suite's rules,
which check only the last step of the search, where the load was light. The manual lists them separately because of the vCPU wait, a criterion
chosen after the runs. In runs 4 and 6 no rate held, and the other metrics are those of the last step, at 1,619 and 1,088 writes/s. Release 0.2 did
hold a rate in its disturbed run; these runs cannot show whether ff6824a is more sensitive to a busy host.

## Likely causes

These are inferences. Nothing was profiled, and no fix was measured alone.

| Difference | Likely cause |
|---|---|
| Device bytes | [One parity block per batch](bug-known4_damaged_last_batch.md). At 1.41 blocks a batch it predicts 0.71 more, and `depth-1` shows 0.72. In `hosts-closed` it predicts about 0.1, which did not show. |
| Node CPU | [A hash of each written block](bug-torn_batch_stale_payload.md), and computing and writing the parity. Polling also counts for more at a lower rate. |
| Gateway CPU | Mostly polling: in `hosts-closed` the gateways use 11 to 12 cores with either build. They also [copy each small payload once more](bug-small_reads_pin_gateway_memory.md). |
| `depth-1` | Mostly encryption: 0.2's median is 15 µs higher in `depth-1-tls`, which also has a smaller journal and volume. |

## Earlier figures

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
