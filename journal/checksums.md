# Where block checksums are kept

**Problem.** Every 4 KiB block has a CRC32C that is checked on each read. Persisting it must not add a
device write per flushed block, restart time must not grow with the 20 GiB table of a 20 TiB store, and
damaged metadata must never produce wrong data.

| Option | Device bytes per byte written at random | Why not |
|---|--:|---|
| Update the table in place with each flush | 3 (computed) | Doubles the flusher's random writes |
| Store the checksum beside the block | 2 (computed) | Needs sectors larger than 4 KiB, and misses lost writes |
| Table in RAM, changes appended to the checkpoint | 2.03 (1.02 journal, 0.006 metadata, measured in simulation on a 1 GiB volume) | Built |

A checksum update is 12 bytes in each of two mirrors. When the log holds twice the bytes that a
compaction would write, the changed pages are written to their home locations and the log is cut. That
threshold is capped at an eighth of the log, so uniform writes over a full 20 TiB store would amortize a
page over only about four updates. That case is computed, not measured.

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
