# The store's thread: cost per write, long steps and restart

Figures marked "quiet" are three alternating runs on an idle 32-core VM. The others come from a machine
with a load average of 40 to 100. [The store benchmark](measurements/store-benchmark.md) has the current ones.

## Cost per write with 200 replicas

A profile of `many-volumes` gave the dirty map 8% to 10% of the store's thread, nearly all in cache
misses: 200 replicas had 16 hash tables each. These changes were made together, and their separate gains
were below the noise of that machine:

- One table serves the store, with eight consecutive blocks in a slot.
- An entry is marked when a later write covers it, so the flusher looks up only those.
- Extent maps are arrays, and admission skips them while extents are plentiful.
- A round no longer visits every replica, and grows by 16 KiB for each replica that it touches.

With 200 replicas the median loop iteration of 64 appends fell from 0.28 to 0.14 ms in the calmest pair
of runs, but the CPU time per block only from 3.5 to 3.4 µs. That benchmark has no sockets to evict the
tables from the cache, and the kernel's two copies take most of the time.

## Long steps

At 20 TiB, one loop iteration took 711 ms. Snapshots, sorts, block lists, large discards, deletions and
the freeing of retained entries now run in steps (`work_pacer.h`), and a checkpoint is built and written
in chunks of 256 KiB. The new compaction raised the longest iteration at 0.8 TiB from about 1 ms to 3 to
5 ms (quiet). By reading, its eight tasks each took a full step in the same iteration. They now share one, but the longest iteration at 20 TiB on the
loaded machine only went from 11 to 8 ms, so that was not the whole cause.

The pacer's maximum of 8,192 units was a wrong guess too: the benchmark's steps have 1,536. Profile samples
inside the long iterations showed three causes:

- Each extent, dirty map and checksum lookup missed the cache in turn. They are now prefetched in groups.
- jemalloc returned memory to the kernel on the store's thread, in iterations of up to 9 ms. A background
  thread now does that.
- The hypervisor faults in memory at its first use. The store cannot avoid that.

The two changes were measured only together, in one run each on an idle VM with touched memory:

| 20 TiB | CPU per block, µs | Iterations over 1 ms | 99.99th percentile, ms | Longest, ms |
|---|--:|--:|--:|--:|
| Before | 3.56 | 1,704 | 2.74 | 5.9 |
| After | 2.69 | 19 | 0.95 | 2.2 |
| After, with a minimum step of 256 units (not adopted) | 2.99 | 13 | 0.92 | 1.3 |

## Restart

Recovery read the journal through a coroutine per entry, into fresh 4 KiB pages, and read each checkpoint
with up to four serial reads. It now keeps 16 MiB of reads in flight, into huge pages, and yields between
reads so that the next ones are submitted.

| Quiet | Before | After |
|---|--:|--:|
| `restart` row on ext4, over a read of the journal | 2.27, 2.11, 1.89 | 1.60, 1.54, 1.33 |
| The same, seconds for 1.1 GiB, including the start of the process | 1.17, 1.02, 1.23 | 0.89, 0.78, 0.86 |
| tmpfs, 1.75 GiB of journal and 0.8 TiB allocated, seconds | 3.8, 3.4, 3.2 | 1.2, 1.1, 1.3 |

Recovery also applies the checkpoint log's checksum updates one range of extents at a time, prefetches table
slots and reuses its read buffers. At 20 TiB those together took it from 3.2 s to 2.7 and 2.5 s on the idle VM.
Prefetching the updates in log order still cost about 3 s on the loaded machine. The earlier 7 to 13 s were mostly
the hypervisor's page faults, and a long checkpoint log that the benchmark's own fill had left.

Three restarts each with 1.1 GiB of journal on ext4. With the first, the `restart` row still gave 1.52 and
1.44.

| Variant | Seconds |
|---|--:|
| 16 MiB of reads in flight | 0.82, 0.81, 0.79 |
| 64 MiB | 0.73, 0.65, 0.71 |
| 16 MiB, with io_uring workers taking the page faults | 0.78, 0.75, 0.71 |

The time did not follow the disk's speed, because the store's thread needed 0.6 s of CPU time. In a profile:

| Cost | Seconds | Change | Seconds after |
|---|--:|---|--:|
| Checksums of data that is in no cache | 0.25 | Prefetch the next entry's block | 0.09 |
| `DirtyMap::Add` | 0.11 | Its prefetch had compiled to an empty function, because g++ 12 deletes a call that only prefetches. It is now inlined, and repeated just before a commit. | 0.05 |
| Clearing and pinning fresh pages (all system time) | 0.22 | Reads of one huge page, on io_uring's workers | 0.09 |

On a loop device in memory, whose read took 0.41 to 0.47 s, the medians of five alternating restarts were 0.58 s
before, 0.56 s with the two prefetches, and 0.50 s with all three. 64 MiB in flight then added nothing. About
0.07 s of that is the start of two processes.

## A flusher that fell behind its own thread

After [smaller flush portions](iteration-order.md), peak node memory in `write` rose from 96 to 242 MiB. A
round's other passes (planning, sorting, checksums and retiring) took about as many iterations as its writes, and
the sum barely kept up. One run of 4 s each on a slower VM:

| Units of work in a step, per appended block | Largest backlog at the end, MiB | Peak memory, MiB |
|--:|--:|--:|
| 8 | 135 | 174 |
| 8, with the earlier portions | 4 | 91 |
| 32 (chosen) | 7 | 105 |

The rates differed by less than the noise. Prefetching a flushed block's data or its `Buffer` only moved the
cache misses.

## Peak memory on a disk

In `disk-write`, the prefill's large writes outrun the flusher, and the backlog stays in memory. With one journal
write in flight the peak is 102 to 126 MiB. A large payload keeps its receive buffer, which jemalloc rounds up by
a computed 25%, and freed buffers stay resident for up to 10 s. Three alternating runs with a 256 MiB journal:

| Each row adds to the one above | Peak node memory, MiB |
|---|--:|
| jemalloc's defaults | 346, 323, 341 |
| Purging in the background | 411, 430, 430 |
| Copying large payloads into the pool once the journal is a quarter full (an experiment) | 234, 238, 245 |

A decay time of 1 s, with the background thread, gave 355 and 335 MiB.

## Depth 1 on a disk

See [polling before sleeping](adaptive-polling.md#depth-1-on-a-disk).
