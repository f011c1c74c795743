# One node with 200 full volumes

**Problem.** Every rate came from volumes of a few MiB, whose checksums fit the processor's cache. The intended node has 200 replicas of 100 GiB:
5.2 million extents, and 20 GiB of checksum pages. [The store benchmark](measurements/store-benchmark.md#one-full-node) has the current figures.
The runs below shared a 32-vCPU Xeon VM with builds, on ten cores at top priority, and are single runs unless several are listed.

## A device that regenerates its blocks

| Option | Why not |
|---|---|
| Drop the block writes, as `walbd_store_bench` does | Reads cannot be checked |
| Derive a block from its address alone | A lost write is not detected |
| **Keep the first 8 bytes of each written block** | Built. The load generator derives the rest from them, and the device refuses any other block |

Hashing 5 billion blocks for a prefill would take an hour. Unwritten blocks therefore repeat every 127 blocks, so that all unwritten home pages have one body, which
the device seals on demand. `walbd_fill_store` writes real extent maps and delta pages. The device is linked only into `walbd_full_node`, because it destroys real data.
Its first version recorded a home page as written before the write. One run failed a checksum after a kill, which that explains; the later runs did not.

## What broke

The guess was that the flusher reads and writes a checksum page for each block. It does neither: a write needs no loaded page.

| Finding | Change | Effect |
|---|---|---|
| A cold read took the home page, the delta page and the block | Memory keeps a delta page until its 32 extents are loaded, and a start reads them all in the background. That never raises the peak, because the page stands in for an unloaded one | 3.2 device reads for each read at 20,000 writes/s before, and 2.2 after, compactions included |
| A compaction read a home page twice, and the delta page again | It reuses both | One read for each home page instead of three (counted, not timed) |
| Shards took extents in turn, so each had a few in every group and rewrote six times the delta pages | A shard avoids the groups in which the others last allocated | 0.66 GB of delta pages instead of 4 GB (computed) |
| A new extent cost a read, a write and 4 KiB of memory at the next compaction | A flag in the delta sector says that its other blocks are holes | None of the three until the sector overflows |
| **Replicas moved between shards for ever** | See below | |

The first four together left the closed loop's CPU time per write as it was, 17.0 and 16.7 µs: the test device makes a read nearly free. A drive does not.

### Moves

At a steady 150,000 writes/s the node moved 1 to 7 replicas every 13 s, each was offline for up to 18 s, and the p99.5 was 8.9 s. A compaction of 3 TiB saturates its
thread for seconds, and half a second of that started a move. A move takes three more compactions, and the returning replica brings a backlog, which started the next move.

Refusing to move large replicas would leave an upgraded store on one thread. Instead a shard must now be busy for a further second for each 100 GiB that it holds.
A run of 50 s at that rate then had no move and a longest stall of 71 ms. Its p99.5 was still 3.3 s, probably because the busiest volume cannot send 11,000 requests/s at depth 8 with a median of 0.6 ms.
That run had four client cores on the busy VM, and no control.

### What remains

A closed loop with cold pages reaches 67% of the rate on small volumes: 13.4 against 9.2 µs a write on an idle EPYC VM. No function has more than 0.2 µs of the
difference. It is page faults for the checksum pages, their CRCs and decoding, the test device's own sealing, and cache misses in the extent maps and groups. A bitmap of mapped
extents did not remove the miss in `CountUnmappedExtents`. Huge pages for the checksums were not tried: one fault would then clear 2 MiB on the request path.

## First writes in a file

| Medium | Node, blocks flushed/s | fio with the same mix into holes |
|---|--:|--:|
| ext4 on a shared virtual disk | 4,300 | 3,600 |
| tmpfs, before the shards had separate groups | 130,000, 139,000, 138,000 | 151,000 to 171,000 |
| tmpfs, after | 90,000, 91,000, 119,000 | 160,000 to 182,000 |

On tmpfs half of the node's time is page faults in its shared mapping. A shard uses `pwrite` once it has mapped 1,024 windows, and separate groups probably only delay that.

Scattered writes still take a whole extent from the eighth on ([sparse files](sparse-files.md)). With fio on ext4, 19 writes for each 4 MiB ran at 15,000 to 37,000 a second into
holes and 19,000 to 49,000 into preallocated space, in four runs each, so speed is a weak reason. The strong one is that staying within twice the bytes means preallocating at the 508th write.
An extent can then stay in 500 pieces for good, and deleting 47 MiB in 7,741 pieces took 14 s.
