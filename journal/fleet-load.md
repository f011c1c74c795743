# The first measurement of the fleet load

The question was where release 0.1 (83ce2f7) stands under [the fleet load](../docs/benchmarking.md#the-fleet-load),
and whether the changes up to 79ce01b cost throughput. The command was `bench/run --duration 5 hosts-p99 hosts-closed`, on a VM with
32 vCPUs. The runs are listed in their order. Each met every condition in both rows.

## `hosts-p99`

| Run | Commit | Writes/s | p99, ms | p99.9, ms | p99 of `nbdkit null`, ms | Node µs per replica write | Gateway µs per write | Cores | Device bytes per replica byte |
|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 83ce2f7 | 29,377 | 0.82 | 1.45 | 0.144 | 34 | 160 | 7.71 | 2.59 |
| 2 | 79ce01b | 39,398 | 0.82 | 1.39 | 0.150 | 26 | 104 | 7.12 | 2.47 |
| 3 | 83ce2f7 | 14,504 | 0.87 | 2.47 | 0.156 | 68 | 252 | 6.61 | 2.93 |
| 4 | 79ce01b | 26,157 | 0.55 | 1.34 | 0.157 | 38 | 154 | 7.04 | 2.71 |
| 5 | 83ce2f7 | 29,343 | 0.92 | 1.84 | 0.175 | 34 | 226 | 9.62 | 2.52 |
| 6 | 79ce01b | 27,682 | 0.94 | 2.52 | 0.160 | 36 | 170 | 7.70 | 2.52 |

CPU per write includes the CPU time of the reads. In a closed loop, this load gave 51,000 to 84,000 writes/s.

## `hosts-closed`

The last column is the time for which the VM's vCPUs waited for the host's CPUs, summed over both rows.

| Run | Commit | Writes/s | p99, ms | Node µs per replica write | Gateway µs per write | vCPU wait, s |
|--:|---|--:|--:|--:|--:|--:|
| 1 | 83ce2f7 | 62,020 | 6.03 | 16.3 | 56.1 | 0.4 |
| 2 | 79ce01b | 33,936 | 15.5 | 26.8 | 91.1 | 229 |
| 3 | 83ce2f7 | 45,334 | 8.29 | 22.0 | 76.6 | 18.6 |
| 4 | 79ce01b | 44,863 | 8.16 | 22.4 | 69.7 | 2.5 |
| 5 | 83ce2f7 | 46,121 | 7.80 | 21.9 | 76.6 | 2.9 |
| 6 | 79ce01b | 45,912 | 8.22 | 21.8 | 69.7 | 3.6 |

In runs 3 to 6, the rates are within 3% of each other, and so is the nodes' CPU per write. The gateways' is 9% lower
in 79ce01b, but the harness configures them differently: 50 threads each in 0.1, and `--connection-per-volume` later.
Nothing was profiled.

## Weaknesses of the harness

- **`machine_idle` does not detect contention on the host.** Run 2 counted, with 0.06 cores of other processes, although
  its vCPUs waited for 229 s in a run of 227 s, and the probes of its closed loop ranged from 18,000 to 39,000 writes/s.
- **The search's result varies more than its 4.4% resolution:** by a factor of two for one binary. The p99 rises slowly
  with the rate, so noise moves the result far. Run 3 measured 1.02 ms at 16,000 writes/s and 1.04 ms at 19,000.
  With `--duration 5`, a probe lasts only 1 s.
- **The search never raises its upper bound.** In run 4, two probes at 27,500 writes/s had a p99 of 1.04 and 1.06 ms, and
  the result of 26,157 then had 0.55 ms. That result is probably too low.
- **The machine's speed drifted.** One binary's closed loop gave 62,020 writes/s in run 1 and 46,121 in run 5, both with
  little vCPU wait. Only adjacent runs are comparable.
- **One probe is unexplained.** In run 2, a probe at 54,000 writes/s had a p99 of 484 ms, after 3.5 ms at 53,000. No other
  open-loop probe exceeded 9 ms.
