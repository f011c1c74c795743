# The baseline

The baseline is commit 944c651 (tag `baseline`), the first that does the whole job. Changes are judged
against it. At that commit the executable is not a default target:
`cmake --preset release && cmake --build build --target walbd`.

It ran alternately with commit f42ffa8, three runs of 5 s each, under the later commit's suite and load
generator. The machine is an idle VM with 32 AMD EPYC vCPUs and ext4 on a virtio disk, as described in
[docs/performance.md](../docs/performance.md). Every run met the suite's conditions. The equivalent
command is:

```sh
bench/run --repeats 3 --duration 5 --warmup 2 --walbd baseline=../baseline/build/walbd \
  --walbd current=build/walbd write depth-1 disk-write
```

Cells hold the median and the range.

| Row | Metric | 944c651 | f42ffa8 | Change |
|---|---|--:|--:|--:|
| `write`, tmpfs | writes/s | 173,500 (169,900 to 173,800) | 177,000 (164,500 to 178,900) | within the noise |
| | writes/s per core | 29,100 (29,000 to 29,100) | 35,200 (32,800 to 36,100) | +21% |
| | p99, ms | 4.13 (4.11 to 4.29) | 3.59 (2.85 to 4.52) | within the noise |
| | device bytes per replica byte | 1.91 (1.91 to 1.93) | 2.04 | +7%, worse |
| | node memory over its budget | 0.61 | 0.036 | -94% |
| `depth-1`, tmpfs | mean, µs | 50.3 (46.6 to 53.4) | 51.3 (44.8 to 53.4) | within the noise |
| `disk-write`, ext4 | writes/s | 30,700 (29,900 to 31,700) | 36,200 (34,200 to 36,300) | +18% |
| | writes/s per core | 21,600 (19,100 to 22,000) | 14,900 (14,400 to 15,700) | -31%, worse |
| | p99, ms | 27.8 (25.8 to 40.4) | 13.3 (13.2 to 15.9) | -52% |
| | device bytes per replica byte | 2.03 | 1.81 (1.80 to 1.81) | -11% |

[write-path-tuning.md](write-path-tuning.md) lists the changes in between. Prompt flush rounds on tmpfs
hold few payloads in memory, and absorb no overwrites. On ext4, fewer flushers came with smaller
journal batches (31 blocks against 43) and more CPU per write.

A first attempt measured 86,000 writes/s, on a VM whose memory had never been touched. These runs
touched it first.
