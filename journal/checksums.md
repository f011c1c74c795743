# Where block checksums are kept

**Problem.** Every 4 KiB block has a CRC32C that is checked on each read. Persisting it must not add a
device write per flushed block, restart time must not grow with the 20 GiB table of a 20 TiB store, and
damaged metadata must never produce wrong data.

| Option | Device bytes per byte written at random | Why not |
|---|--:|---|
| Update the table in place with each flush | 3 (computed) | Doubles the flusher's random writes |
| Store the checksum beside the block | 2 (computed) | Needs sectors larger than 4 KiB, and misses lost writes |
| Table in RAM, changes appended to the checkpoint | 2.03 (1.02 journal, 0.006 metadata, measured in simulation on a 1 GiB volume) | Built |

A checksum update is 12 bytes in each of two mirrors. When the log has grown enough, a compaction moves
its updates out and the log is cut.

## Compaction at 20 TiB

A store of 20 TiB has 5.3 million pages. The first compaction wrote every changed page home after at most
256 MiB of log, so uniform writes shared a page among about four updates: a computed 0.24 device bytes
per byte, where the budget is 0.08. The measured figure for all metadata was 0.89 on tmpfs, where rounds
are small and most of the log was their records of replicas.

| Option | Why not |
|---|---|
| A log of 1.3 GB, for 20 updates a page | Recovery reads two mirrors of it and holds 110 million updates |
| Replay the long log in the background | Reads wait for it after each restart |
| A delta page per 32 extents, between the log and the home pages | Built |

A compaction merges a group's updates into its delta page, and writes a home page only when a sector
overflows, for about 34 updates. Each sector serves four fixed extents and is a set, not a log. A torn
delta page therefore needs no generation number, and a damaged sector loses 16 MiB and not 128 MiB. Four
is near the computed optimum: more extents overflow sooner, and fewer need more delta pages. A load
costs two reads instead of one, unless [memory has the delta page](full-node.md). `walbd_store_bench` measured 0.065 in the same
run, which also has larger rounds.

The simulator found one mistake: a compaction loaded the page of an extent that had been freed meanwhile
and never written, and reported damage. Freed extents are now skipped.

## Format

**Pages are overwritten in place.** Each 512-byte sector has its own CRC, which is why an extent has
8 x 127 = 1,016 blocks. A torn page is a mix of valid sectors, and the log still has the updates that
bring it up to date. Two alternating slots per page would allow extents of 1,024 blocks, at the cost of
a log record for each page write and twice the space.

**Holes.** Checksum 0 means never written, so extents need no zero fill and cannot expose an earlier
owner's data. A zeroed or damaged sector must then not read as 127 holes. Its CRC is seeded with the
store's salt and its own location, so it fails, and its blocks are reported as damaged and repaired from
a peer.

**A mistake.** The two checkpoint mirrors were first written in parallel. Recovery then could not tell a
checkpoint damaged in both from one torn in both, and rolled back to the one before, although copied
blocks are in no journal entry. They are now written in turn: a record that has started in the second
mirror is complete in the first. That adds one write latency to a checkpoint, which overlaps the next
round.

## The vector state after a checksum

A profile of one deep volume on a Xeon showed ordinary functions, such as the decoding of a message, with up to 8% of a thread each. They had in common that they
followed a checksum. Debian's ISA-L and xxHash return with the upper halves of the vector registers in use, and walbd's own code uses SSE. Intel processors then
save or restore those halves at each change of instruction set: the CRC32C of a block and one SSE move took 357 ns, and 81 ns with a `VZEROUPPER` between them.
Atomic reference counts were the first guess. Earlier profiles came from EPYC machines, which do not have this penalty.

Three alternating runs of 1.5 s with one volume, each process on two cores of a VM whose other cores were compiling:

| Thousands of requests/s | Without `VZEROUPPER` | With |
|---|--:|--:|
| Writes at depth 256, NBD | 116, 108, 112 | 149, 123, 135 |
| The same, vhost-user | 114, 104, 110 | 159, 122, 141 |
| Reads at depth 128 | 174, 142, 150 | 249, 169, 219 |
