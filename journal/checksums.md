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

## The detailed rules, as of commit 784d5b95

From version 3 on, a block's checksum is its hash. A block that was written before keeps its CRC32C, with 0
mapped to 1, until it is next read or written, so a read accepts a match of either. A scrub pass follows each start.
The value 0 marks a hole, which reads as
zeros without a device read. A lost checksum becomes the high 32 bits of the salt with bit 1 set, which no guest can choose
data for. A deferred block has that value with bit 0 inverted. From version 4, a doubtful block has its hash under the inverted salt.
The flusher does not write a damaged payload block, and stores its hash in any version. An extent's checksums are loaded on first use: its home page, then its
entries in the delta page, then the updates in the checkpoint log.

Each 512-byte sector of either kind of page ends with a CRC32C of the rest, seeded with the low 32 bits
of the salt plus the sector's index, counted from the first home page. A home page's CRC32Cs are XORed with its version times `0x9e3779b1`.

| Sector of | Content |
|---|---|
| A home page | 127 `u32` block checksums |
| A delta page | For four extents: `u8 flags`, and a list of at most 81 of `u16 block`, `u32 checksum`, the `u64` version of the delta page, and the `u8` version of each home page. `block` counts from the first of the four. Releases 0.1 and 0.2 write up to 83 entries, and then zeros |

When a delta sector overflows, the extent with the most entries is written to its home page. Bit `i` of `flags` says that extent `i` is lost, and an invalid
delta sector counts as having all four set. From version 4, bit `4 + i` says that its blocks without an entry are holes, so a new extent needs no home page.
Either bit voids the home page until that is written again. When a load finds lost checksums, all their blocks are repaired from peers, and those past the replica's end become holes.

The scrub reads the pages of loaded extents again. If one is invalid, the next checkpoint repeats all checksums of the extent.

A failed read of a page is not cached: the blocks of that request are reported as damaged, and the next request reads the page again.
A compaction repeats a failed read every 500 ms. It replaces the page only after 30 s of errors during which a superblock
was readable, and the page's blocks are then repaired from peers. The store's writes wait if its checkpoint log fills meanwhile.

#### Page versions

Versions detect a page that has missed a write. They are 0 before format version 3.

- A delta page's version is the checkpoint log's end at the start of the compaction that wrote it. A sector with a version below that in the
  root's full checkpoint, or below that of the last write, is invalid.
- A compaction that resumes after a crash writes every delta page whose version in its full checkpoint exceeds that in the root's full checkpoint.
- Each write raises a home page's version by a power of 2 up to 64, modulo 256. A sector is valid with the version that its delta sector
  has, or one such increment ahead, because the home page is written first.
- A compaction reads a home page before it writes it, and takes the least increment that makes every old sector invalid. That is 1 unless
  a crash or damage has left the page ahead of its delta sector. It takes 64 if there is none, or if the page is unreadable.
