# The store benchmark

`walbd_store_bench PATH` drives one store with no network. It creates the store file, fills the
replicas, measures uniform random writes, fills the journal to 7/8, restarts the store, prints JSON and
removes the file. It reads no blocks, so it checks no data.

| Option | Default | Meaning |
|---|---|---|
| `--replicas`, `--replica-size` | 200, `32M` | |
| `--journal-size` | `2G` | |
| `--write-size` | `8G` | The measured writes. Half as much is written first, as a warm-up |
| `--entry-blocks`, `--batch-entries` | 1, 64 | Blocks per write, and writes per loop iteration |
| `--drop-blocks` | | Drops the writes to the block region, and fills one block of each extent, so that only the journal and the metadata take space |
| `--absent-peer` | | Releases no entries, so that they are retained and their blocks recorded |

It waits for the checksum compaction after the fill and after the warm-up, and for the allocator to
return the old store's memory before the restart.
Iteration times are the thread's processor time, and include the appends.

## One full node

```sh
bench/run --duration 8 --warmup 1 full-node-p99 full-node-closed full-node-restart
```

These rows put the load of `node-p99` on 200 full volumes of 100 GiB, on six cores. **The blocks are not stored:** a
[test device](../full-node.md#a-device-that-regenerates-its-blocks) regenerates them, with no latency. The journal, the extent maps, the checkpoints and the written checksum pages are real, on tmpfs.
Every read is checked, and each measurement follows a restart, so no home page is in memory. The figures are single runs on an idle AMD EPYC VM, or (†) on a busy Xeon VM, whose runs do not count.

| Metric | Measured | Target |
|---|--:|--:|
| Closed loop, writes/s | 441,600 | |
| The same over volumes of 32 MiB on that device | **67%**; 13.4 against 9.2 µs a write | 90% |
| Rate at a p99.5 of 1 ms | **Not measured on an idle machine** | 90% of small volumes, for 30 minutes |
| 150,000 writes/s for 50 s†: median, longest stall, p99.5 from the intended send time | 0.6 ms, 71 ms, **3.3 s** | |
| The same†: cores; device bytes per byte | 3.8; 2.14 | 2.2 |
| Memory after 50 s and after 160 s of that load† | 5.1 and 11.1 GiB | 26.7 GiB |
| Device reads per read with cold pages, those of compactions included | **2.2** | 2 |
| Start after SIGKILL, until every volume is served | 2.0 s | 2 s |
| The same with 1.3 GiB unflushed | **2.2 s**; 3.2 s† | 2 s |

Memory grows by 4 KiB with each extent that is read, up to 20 GiB. No run has been long enough to reach that.

`thin-node` and `disk-thin-node` measure [random first writes](../full-node.md#first-writes-in-a-file) in a sparse file, beside fio.
