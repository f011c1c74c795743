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

[Compactions are now spread over time](compaction-pacing.md). A closed loop with cold pages reaches 67% of the rate on small volumes: 13.4 against 9.2 µs a write on an idle EPYC VM. No function has more than 0.2 µs of the
difference. It is page faults for the checksum pages, their CRCs and decoding, the test device's own sealing, and cache misses in the extent maps and groups. A bitmap of mapped
extents did not remove the miss in `CountUnmappedExtents`. Huge pages for the checksums were not tried: one fault would then clear 2 MiB on the request path.

## Memory over a long run

Memory grows by one checksum page for each extent that is read, so it depends on the number of reads and not on time. At the target rate a node serves 38 million reads in 30 minutes.

| Run of `full-node-p99` | Result |
|---|---|
| 30 minutes at 25,000 writes/s and 21,000 reads/s, at nice 19 beside a load average of 80 | **Failed after 13 minutes**, at 15.5 GiB: the client timed out. The node had used 206 CPU-seconds, and logged 16 times that a thread had handled no request for 2 s. Starvation is the likely cause, and was not proved |
| 150 s at 50,000 writes/s and 200,000 reads/s, which is 30 million reads, on six cores at top priority | Anonymous memory after 30, 60, 90, 120 and 140 s: 13.0, 17.3, 19.1, 20.0 and 20.3 GiB. It ended at **20.5 GiB, 77% of the budget** of 26.7 GiB, and every read was right |

The second run levels off near the 20 GiB of all pages. It has only 7.5 million of the 270 million writes of 30 minutes, so it would not show a slow leak on the write path.
Its longest stall was 58 ms, but the load was at the closed loop's rate, so its p99.5 of 22 s from the intended send time says nothing. No run has lasted 30 minutes.

## First writes in a file

| Medium | Node, blocks flushed/s | fio with the same mix into holes |
|---|--:|--:|
| ext4 on a shared virtual disk | 4,300 | 3,600 |
| tmpfs, before the shards had separate groups | 130,000, 139,000, 138,000 | 151,000 to 171,000 |
| tmpfs, after | 90,000, 91,000, 119,000 | 160,000 to 182,000 |

On tmpfs half of the node's time is page faults in its shared mapping. Five alternating runs of `thin-node` for 4 s, on ten cores of the busy VM, confirm that cause. `ulimit -v` turns the mapping off.

| Writes | Blocks flushed/s, in thousands | Over fio's rate |
|---|---|---|
| **Through the mapping** | 167, 105, 161, 98, 116 | 1.14, 0.70, 1.12, 0.63, 0.83 |
| With `pwrite` | 153, 146, 151, 145, 152 | 1.05, 0.93, 1.11, 1.03, 1.09 |

The mapping stays, because [it makes overwrites faster](node-write-path.md). Using `pwrite` only for holes needs the store to tell the device which blocks are holes, for a gain on tmpfs alone.

Scattered writes still take a whole extent from the eighth on ([sparse files](sparse-files.md)). With fio on ext4, 19 writes for each 4 MiB ran at 15,000 to 37,000 a second into
holes and 19,000 to 49,000 into preallocated space, in four runs each, so speed is a weak reason. The strong one is that staying within twice the bytes means preallocating at the 508th write.
An extent can then stay in 500 pieces for good, and deleting 47 MiB in 7,741 pieces took 14 s.

## Details as of release 0.4

### Sizing for 600 nodes and 40,000 volumes

The volumes have 100 GiB and three replicas, and each node is to absorb 150,000 writes/s of 4 KiB.
"Measured" figures are from 600 machines with nearly empty volumes and a
light load, or from one full node on a test device. **No run has used such drives, or combined that size with that
rate**, so the rest is extrapolated.

| Storage node | Provide | Basis |
|---|---|---|
| Capacity | 22 TiB | Computed: 200 replicas reserve 19.5 TiB, and rebuilding a rack adds 3.5%. The rest is margin. |
| Disks | 4 NVMe drives, one store each | Computed: together they take 0.7 GB/s of synchronous journal writes (up to 1.2 with 4 KiB sectors), 160,000 random writes/s, and 50,000 reads/s while the checksums are cold. |
| Endurance | 115 TB a day in all: 5.2 drive writes a day at 22 TiB, or 3.7 on four drives of 7.68 TB | Computed from 2.14 device bytes per byte, measured with 512-byte sectors, for 150,000 writes/s all day. It is proportional to the mean rate, and up to 40% more with 4 KiB sectors. |
| Cores | 8 | Measured: 3.8 cores at 150,000 writes/s, on the test device and loopback. Real drives and networks cost more. |
| Memory | 48 GiB | Computed from the budget: 1.25 GiB per TiB allocated, plus 2.25 GiB a store, is 34 GiB. The checksums take 20 GiB of it. |
| Network | 10 Gbit/s, better 25 | Computed: the writes bring in 5 Gbit/s, the reads send 0.7, and a rebuild takes what is idle. |
| Racks | 30 of 20 nodes | Measured. With fewer than 3, one rack's loss stops volumes. |

| Other | Provide | Basis |
|---|---|---|
| Gateway cores | 1 per 7,500 writes/s | Measured on loopback: [about 130 µs a write](cost-of-fixes.md#every-run) on shallow, encrypted connections. In an earlier release, deep queues cost a fifth as much as shallow ones. |
| Gateway memory | `memory_limit`, 1 GiB by default, plus at most 0.5 MiB per busy connection | Computed from the limits. 200 volumes with full queues and no quorum took 573 MiB. |
| VM host's network | 1 Gbit/s per 10,000 writes/s | Computed: three copies. |
| Control machines | 3 with 4 cores, 8 GiB and an SSD | Measured: etcd takes 1 core and 0.5 GiB while all nodes are written. For 2,000 nodes, provide 8 cores. |
| etcd's descriptor limit | 10,000 | Measured: 1,442 in use, about two per node and gateway. |

A lost node's 200 replicas are rebuilt on up to 200 other nodes at once. With full volumes, each copy of
100 GiB takes 4.3 minutes if the budget allows 400 MiB/s, after the 10 minutes of
`node_down_timeout_seconds`. That is extrapolated from
rebuilds of 2 GiB a node.
