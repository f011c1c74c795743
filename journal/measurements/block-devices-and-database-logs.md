# Release 0.4 and e83ea482: the fleet load, block devices and databases' logs

**Question.** What did the changes after release 0.4 (ed6bdb55) gain or cost? **Only the databases' logs improved beyond the noise, and the recovery from saturation on loop devices got worse.**
[Performance](../../docs/performance.md) has the summary.

## Method

One VM with 32 AMD EPYC vCPUs and 128 GiB ran nothing else, on a shared host. The builds alternated three times, the release first, and no run was discarded. Both used the suite and the load generator of e83ea482,
whose checkout is `../candidate`. After the builds, `dd` wrote to `/dev/shm` for at most 25 s, to take the host's page faults early. Each run was, in the build's own checkout:

```sh
run_row() { ../candidate/bench/run --walbd x=$PWD/build/walbd --client ../candidate/build/walbd --duration 2 --warmup 1 "$@"; }
run_row hosts-p99                           # 56 to 74 s
run_row --duration 5 tail-databases-loop    # 16 to 18 s
run_row loop-hosts-p99                      # 87 to 97 s
run_row --quick vhost-one-volume            # 12 to 13 s
```

The first three rows met all of the suite's conditions in every run. `vhost-one-volume` does not count, because its journals had not wrapped ten times. A search's probe lasts 0.4 s and its result 2 s, instead of the default 3 and 15 s.

## Results

| | 0.4, run 1 | Run 2 | Run 3 | e83ea482, run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|--:|--:|
| The whole run, s | 191 | 182 | 177 | 194 | 185 | 192 |
| The vCPUs' wait for the host, s | 98 | 57 | 57 | 125 | 72 | 122 |
| `hosts-p99`: writes/s at 1 ms | 64,261 | 93,172 | 64,394 | 51,207 | 95,566 | 75,656 |
| p99, ms | 0.623 | 0.881 | 0.618 | 0.614 | 0.93 | 0.528 |
| p99.9, ms | 2.52 | 1.85 | 1.02 | 2.16 | 1.48 | 1.2 |
| p99 of `nbdkit null`, ms | 0.354 | 0.639 | 0.24 | 0.272 | 0.418 | 0.262 |
| Cores of nodes and gateways | 24.8 | 25 | 23 | 19.9 | 25 | 24 |
| Node µs a replica write | 66.9 | 46.4 | 67.3 | 77.8 | 48.8 | 52.8 |
| Gateway µs a write | 185.5 | 128.6 | 155.2 | 155.5 | 115.5 | 158.2 |
| Device bytes a replica byte | 2.15 | 2.13 | 2.15 | 2.16 | 2.14 | 2.15 |
| Cores stolen in the result's step | 0.33 | 0.19 | 0.04 | 0.31 | 0.05 | 0.11 |
| `loop-hosts-p99`: writes/s at 1 ms | 15,861 | 29,382 | 36,551 | 28,328 | 28,528 | 17,248 |
| p99, ms | 0.647 | 0.983 | 0.872 | 0.872 | 0.905 | 0.901 |
| p99.9, ms | 1.11 | 1.6 | 1.7 | 1.71 | 1.53 | 3.41 |
| fio's writes/s | 98,540 | 92,969 | 93,644 | 42,208 | 86,369 | 97,500 |
| p99 minus fio's, at 54% of fio's rate, ms | 1.42 | 0.815 | 0.266 | 0.379 | 1.14 | 5.21 |
| Node µs a replica write | 150.9 | 115.7 | 113.7 | 128.7 | 123.3 | 135.4 |
| Gateway µs a write | 300.1 | 192.1 | 236.6 | 205.0 | 206.7 | 268.9 |
| Device bytes a replica byte | 2.21 | 2.15 | 2.15 | 2.17 | 2.16 | 2.18 |
| Cores stolen in the result's step | 0.04 | 0.01 | 0.03 | 0.03 | 0.03 | 0.01 |
| `tail-databases-loop`: log's p99, ms | 29 | 18.2 | 19.3 | 8.45 | 8.36 | 8.59 |
| Log's p99.9, ms | 40.1 | 31.9 | 34.9 | 12.9 | 13.6 | 12.3 |
| Separate log's p99, ms | 10.7 | 9.9 | 10.8 | 8.59 | 8.03 | 7.96 |
| Pages' p99, ms | 50.1 | 29.8 | 33.2 | 46.4 | 37.5 | 39.6 |
| Pages, MiB/s | 338 | 368 | 365 | 356 | 358 | 370 |
| `vhost-one-volume`: writes/s | 150,516 | 175,961 | 164,409 | 186,715 | 176,186 | 175,390 |
| p99, ms | 2.72 | 2.52 | 2.44 | 2.11 | 2.11 | 2.29 |
| Writes/s a core | 36,920 | 42,906 | 40,025 | 45,323 | 42,889 | 42,822 |

- **The searches show no difference.** Runs of one build differ by a factor of 1.4 to 2.3. The vCPUs waited longer for e83ea482 in each pair.
- **Release 0.4 did not repeat [its 105,500 and 99,300 writes/s](release-0.4.md),** which 7f115a44 reached on another VM with `--duration 3`.
- **The logs' p99 fell to less than half.** On this idle machine, release 0.4 already met the 20 ms in two of three runs.
- The median of `vhost-one-volume` rose by 7%, but the ranges overlap.

## The steps of the searches

A search starts with a closed loop at depth 8, in steps of 0.4 s, and then probes a quarter of that rate at once. Neither is a result of the row.

| | 0.4, run 1 | Run 2 | Run 3 | e83ea482, run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|--:|--:|
| tmpfs, closed loop: median step, 1,000 writes/s | 240 | 290 | 258 | 202 | 272 | 260 |
| p99 of the first probe, and of the second, ms | 62, 17 | 6.8, 2.6 | 11, 5.2 | 22, 6.3 | 7.2, 2.4 | 7.8, 3.4 |
| Loop devices, closed loop: last step, 1,000 writes/s | 122 | 140 | 133 | 141 | 125 | 151 |
| Highest p99 of its last six steps, ms | 29 | 28 | 30 | **45** | **52** | **80** |
| The first probe, 1,000 writes/s | 31 | 35 | 34 | 35 | 31 | 35 |
| Its p99, ms | 27 | 7.7 | 9.4 | **246** | **430** | **275** |
| The second probe, 1,000 writes/s | 31 | 35 | 34 | 18 | 16 | 19 |
| Its p99, ms | 1.9 | 2.1 | 2.3 | **7.3** | **101** | 1.1 |

**On loop devices, e83ea482 recovers more slowly from saturation, in all three runs.** The search counted its first probe as overloaded and halved the rate, whereas it repeated the release's. The higher latency lasted for one or two probes of 0.6 s each,
warm-up included. The cause was not traced. The candidates are the changes that react to overload: [the throttle](../bugs/throttle_prolongs_stall.md), and [the batcher, the pacer and the later spills](../saturated-fleet.md#decision).
