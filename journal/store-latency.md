# The store's thread: cost per write, long steps and restart

Figures marked "quiet" are three alternating runs on an idle 32-core VM. The others come from a machine
with a load average of 40 to 100. [The store benchmark](../docs/store-benchmark.md) has the current ones.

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

## Restart

Recovery read the journal through a coroutine per entry, into fresh 4 KiB pages, and read each checkpoint
with up to four serial reads. It now keeps 16 MiB of reads in flight, into huge pages, and yields between
reads so that the next ones are submitted.

| Quiet | Before | After |
|---|--:|--:|
| `restart` row on ext4, over a read of the journal | 2.27, 2.11, 1.89 | 1.60, 1.54, 1.33 |
| The same, seconds for 1.1 GiB, including the start of the process | 1.17, 1.02, 1.23 | 0.89, 0.78, 0.86 |
| tmpfs, 1.75 GiB of journal and 0.8 TiB allocated, seconds | 3.8, 3.4, 3.2 | 1.2, 1.1, 1.3 |

## Depth 1 on a disk

This is not fixed. A write is one synchronous 8 KiB write on each store, with no commit mark of its own.
The device takes longer than the polling limit of 200 µs, so the store, the gateway and the client all
sleep. With a limit of 1 ms the mean fell from 570, 487 and 463 µs to 409, 423 and 410 µs (quiet), against
230 to 268 µs for fio. That is still 1.5 to 1.8 times fio's, and keeps the threads spinning, so it was not
adopted. The other 160 µs have not been attributed. The candidates are the header block, the flusher's
writes and syncs, and checkpoint writes into holes, which take the file's lock.
