# The baseline

The baseline is commit 944c651 (tag `baseline`), the first that does the whole job. Changes are judged
against it. At that commit the executable is not a default target:
`cmake --preset release && cmake --build build --target walbd`.

It ran alternately with commit cf9559a, three runs each, under the later commit's suite and load
generator. The machine is an idle VM with 32 AMD EPYC vCPUs and ext4 on a virtio disk, as described in
[docs/performance.md](../docs/performance.md). Every run met the suite's conditions. The equivalent
commands are:

```sh
builds=(--walbd baseline=../baseline/build/walbd --walbd current=build/walbd)
bench/run --repeats 3 --duration 15 --warmup 1 "${builds[@]}" write
bench/run --repeats 3 --duration 5 --warmup 1 "${builds[@]}" depth-1 disk-write
```

Cells hold the median and the range.

| Row | Metric | 944c651 | cf9559a | Change |
|---|---|--:|--:|--:|
| `write`, tmpfs | writes/s | 164,400 (154,300 to 172,300) | 182,600 (177,400 to 188,900) | +11%, about the baseline's range |
| | writes/s per core | 28,200 (27,100 to 29,300) | 40,100 (38,600 to 40,500) | +42% |
| | p99, ms | 4.49 (4.18 to 4.72) | 3.00 (2.82 to 3.10) | -33% |
| | device bytes per replica byte | 1.92 (1.91 to 1.93) | 2.04 | +6%, worse |
| | peak node memory, MiB | 1,401 (1,397 to 1,404) | 96 (95 to 97) | -93% |
| `depth-1`, tmpfs | mean, µs | 51.3 (49.6 to 54.1) | 57.9 (52.1 to 58.3) | +13%, worse; the ranges overlap |
| `disk-write`, ext4 | writes/s | 28,500 (28,300 to 30,100) | 36,800 (34,300 to 38,700) | +29% |
| | writes/s per core | 19,100 (18,700 to 19,300) | 17,500 (16,900 to 17,700) | -8%, worse |
| | p99, ms | 38.5 (38.3 to 40.1) | 14.8 (13.1 to 16.3) | -62% |
| | device bytes per replica byte | 2.03 | 1.74 (1.72 to 1.74) | -14% |
| | peak node memory, MiB | 88 (86 to 89) | 396 (392 to 404) | 4.5 times, worse |

[write-path-tuning.md](write-path-tuning.md) and [gateway-threads.md](gateway-threads.md) describe the
changes in between. Prompt flush rounds on tmpfs hold few payloads in memory, and absorb no overwrites.
On ext4, fewer flushers allow a backlog, which absorbs overwrites and stays in memory. They came with
smaller journal batches (36 blocks against 42) and more CPU per write. Polling several gateway loops
adds about 5 µs at depth 1.

A first attempt measured 86,000 writes/s, on a VM whose memory had never been touched. These runs
touched it first.
