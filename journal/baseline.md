# The baseline

The baseline is commit 944c651 (tag `baseline`), the first that does the whole job. Changes are judged
against it. At that commit the executable is not a default target:
`cmake --preset release && cmake --build build --target walbd`.

It ran alternately with each later commit below, three runs each, under the later commit's suite and load
generator. The machine is an idle VM with 32 AMD EPYC vCPUs and ext4 on a virtio disk, as described in
[docs/performance.md](measurements/development-builds.md). Every run met the suite's conditions. The equivalent
commands are:

```sh
builds=(--walbd baseline=../baseline/build/walbd --walbd current=build/walbd)
bench/run --repeats 3 --duration 15 --warmup 1 "${builds[@]}" write
bench/run --repeats 3 --duration 5 --warmup 1 "${builds[@]}" depth-1 disk-write
```

Cells hold the median and the range.

| Row | Metric | 944c651 | 14dd0e2 | Change |
|---|---|--:|--:|--:|
| `write`, tmpfs | writes/s | 157,000 (131,500 to 165,100) | 164,100 (139,600 to 168,600) | +5%, within the range |
| | writes/s per core | 27,100 (24,200 to 28,200) | 35,100 (32,300 to 36,500) | +29% |
| | p99, ms | 4.62 (4.33 to 5.93) | 3.34 (3.31 to 4.33) | -28% |
| | peak node memory, MiB | 1,400 (1,380 to 1,413) | 113 (109 to 115) | -92% |
| `depth-1`, tmpfs | mean, µs | 54.0 (52.5 to 58.5) | 51.9 (51.6 to 54.2) | -4% |
| `disk-write`, ext4 | writes/s | 24,900 (24,900 to 25,600) | 35,800 (34,200 to 37,400) | +44% |
| | writes/s per core | 17,200 (15,600 to 17,500) | 16,200 (15,200 to 17,100) | -6%, within the range |
| | p99, ms | 54.0 (30.4 to 57.4) | 14.9 (13.6 to 15.3) | -72% |
| | peak node memory, MiB | 89 (87 to 90) | 255 (254 to 256) | 2.9 times, worse |

An earlier commit, on another VM of the same type:

| Row | Metric | 944c651 | 85409b2 | Change |
|---|---|--:|--:|--:|
| `write`, tmpfs | writes/s | 158,400 (136,800 to 171,100) | 177,000 (166,000 to 187,300) | +12%, less than the baseline's range |
| | writes/s per core | 27,600 (24,800 to 29,000) | 37,300 (36,900 to 37,500) | +35% |
| | p99, ms | 4.56 (4.33 to 5.83) | 3.39 (2.56 to 3.72) | -26% |
| | device bytes per replica byte | 1.89 | 2.02 | +7%, worse |
| | peak node memory, MiB | 1,395 (1,391 to 1,422) | 242 (224 to 358) | -83% |
| `disk-write`, ext4 | writes/s | 27,100 (24,400 to 30,300) | 37,300 (34,300 to 39,400) | +38% |
| | writes/s per core | 17,900 (16,000 to 20,200) | 17,400 (16,400 to 17,600) | -3%, within the range |
| | p99, ms | 50.6 (36.4 to 58.5) | 14.0 (11.4 to 14.4) | -72% |
| | device bytes per replica byte | 2.02 | 1.73 | -15% |
| | peak node memory, MiB | 90 (88 to 96) | 258 (256 to 265) | 2.9 times, worse |

Four commits earlier, on another VM of the same type:

| Row | Metric | 944c651 | 8740c92 | Change |
|---|---|--:|--:|--:|
| `write`, tmpfs | writes/s | 152,000 (151,300 to 164,600) | 172,100 (169,200 to 187,700) | +13% |
| | writes/s per core | 27,400 (27,100 to 29,100) | 37,800 (36,800 to 39,800) | +38% |
| `depth-1`, tmpfs | mean, µs | 47.9 (45.1 to 49.5) | 58.7 (55.1 to 63.4) | +23%, worse |
| `disk-write`, ext4 | writes/s | 27,700 (27,600 to 28,900) | 39,000 (34,500 to 39,000) | +41% |
| | writes/s per core | 19,700 (17,700 to 20,900) | 17,300 (15,600 to 18,600) | -12%, worse |
| | peak node memory, MiB | 88 (86 to 90) | 456 (444 to 462) | 5.2 times, worse |

[write-path-tuning.md](write-path-tuning.md) and [gateway-threads.md](gateway-threads.md) describe the
changes in between. Prompt flush rounds on tmpfs hold few payloads in memory, and absorb no overwrites.
On ext4, fewer flushers allow a backlog, which absorbs overwrites and stays in memory. They came with
smaller journal batches (36 blocks against 42) and more CPU per write. Polling several gateway loops
slowed depth 1, and commit 979493d then reduced that polling.

In the same comparison on a third VM, commit cf9559a had 40,100 writes/s per core against the baseline's
28,200, and a peak of 96 MiB in `write`. Side by side on a slower VM, the later commits had
lost about 5% per core (25,600 to 24,000, medians of four runs). The memory came from
[a lagging flusher](store-latency.md#a-flusher-that-fell-behind-its-own-thread), which is fixed. The gateway also
used 0.1 to 0.2 more cores in some of those comparisons. No measurement shows that the 5% has been recovered.

A first attempt measured 86,000 writes/s, on a VM whose memory had never been touched. These runs
touched it first.

## The commits of release 0.1's figures

In the table of targets in [docs/performance.md](measurements/development-builds.md), most runs are of commit 14dd0e2, and the
others of e1dd018. The other traffic shapes, and the single runs beside Ceph, are of e1dd018.

The runs of the release are of commit b329a3d, which lacks one line of the released d2a56ff, in resync. Both
differ from e1dd018 in layout changes and read errors, which no row exercises. Commit 14dd0e2 also lacks two 4
KiB reads per checkpoint, and paces bulk writes, which [costs `sequential` a
tenth](../journal/throttle.md#one-flusher-slower-than-its-peers). The runs of e1dd018 are from a second idle VM:
three of `sequential`, two of `quiet`, and one each of `write`, `one-volume`, `vhost-one-volume`,
`many-volumes`, `read`, `sequential-4-stores`, `disk-depth-1`, `overload` and `restart`. Every run met the
suite's conditions, and none is omitted.

## Release 0.1 against the baseline

Three alternating runs each of the baseline and the release, on a VM with a busy host.

| Row | Metric | Baseline | Release |
|---|---|--:|--:|
| `write` | writes/s | 133,700 (112,500 to 187,400) | 136,800 (134,600 to 141,200) |
| | writes/s per server core | 26,000 (24,400 to 32,200) | 32,000 (31,800 to 33,900) |
| `depth-1` | mean, µs | 46 (44 to 50) | 42 (41 to 44) |
| `disk-write`, ext4 | writes/s | 23,700 (23,400 to 24,300) | 34,400 (33,300 to 34,700) |
| | p99, ms | 53 (53 to 56) | 14 |

## Release 0.1's misses

These runs were not profiled. The causes are from the linked experiments.

| Miss | Cause |
|---|---|
| Writes per core | The kernel copies a write 13 times, and takes [two thirds of a store's time and 84% of a gateway thread's](write-path-tuning.md#what-is-left). Bypassing it for the device [gains only 7%](copy-limit.md). |
| `write-tls` | [Encryption](tls-data-path.md) adds 1.4 µs to the 5.6 µs that a saturated store thread spends on a write. Traffic between hosts is encrypted, so this row is the closer one to a deployment. |
| `write-1-gateway-thread` | The gateway's thread is 95% to 98% busy. |
| `vhost-one-volume` | A volume has one store thread on each node, and [the same copies](copy-limit.md) saturate it as through NBD. |
| `many-volumes` | The three store threads are saturated, so requests queue. Shallow connections amortize a 5 µs send over few requests. Without [the copies into tmpfs](copy-limit.md#a-thread-for-the-copies), a store thread serves 40% more. Use two stores a node. |
| Reads per core | Twelve store threads poll between small batches. [Polling less halves the rate](copy-limit.md#reads-per-core). |
| `sequential`, `sequential-4-stores` | One store thread a node is saturated. With four, [copies and checksums](copy-limit.md) take over half of the servers' time. With a gateway and a journal, a block is copied 14 times. Those copies share one machine's memory bandwidth, which gives the second roofline. |
| `quiet` | The p99 is 0.7 to 0.8 ms alone and 1.4 to 2.2 ms beside the bulk writer, whose copies it waits for on the same store thread. [Smaller portions](iteration-order.md) cost bulk transfers a fifth of their rate or more. |
| `disk-depth-1` | The three stores share a disk that runs one cache flush at a time. It alone [takes 1.27 times fio's mean](adaptive-polling.md#depth-1-on-a-disk). The request path and the client's wake-up add about 50 µs each. |
