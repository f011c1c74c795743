# Telling a torn journal batch from a damaged one

**Problem.** Nothing follows the last batches before a crash, so nothing proves them durable. Recovery cut such a batch if it failed its
checksums. That is right for a torn write, and [loses an acknowledged write](bugs/known4_damaged_last_batch.md) after damage. Waiting for both
peers after every cut is no answer: a power cut under load tears a batch as a rule, and two intact replicas must then serve.

The parity block of format version 3 restored one block. It made a lone 4 KiB write take 12 KiB of journal, and its XOR took 3.5 to 5.9 µs a write
in a profile of the node. A node that is to take 150,000 writes/s can afford neither.

## Options

The sizes are computed, not measured. Only option 6 was built.

| | Option | Lone 4 KiB write | Why not |
|--:|---|--:|---|
| 1 | More parity | 16 KiB or more | It moves the limit. An erased batch still looks unwritten |
| 2 | Acknowledge only when a later header proves the batch durable | 5 KiB | Two synchronous writes in sequence, and damage to both loses the write |
| 3 | Erase the ring ahead of the head in every lap | 9 KiB | It writes the journal twice for good, and erases the entries that are retained for peers |
| 4 | Record in each header a hash of every sector that the batch overwrites | 4.5 KiB | It needs no copy of the payload. But it needs a hash per sector in memory, a read of the ring after each start, and a further pass over each payload |
| 5 | Frame the batch as a stream of 504 bytes per sector | 4.5 KiB | The same size and copy as option 6, and simpler. But a payload could never be stamped in place, and one bad sector would damage two blocks |
| 6 | **Stamp each sector, and keep the displaced bytes in the header**, as XFS does with its cycle number | 4.5 KiB | Built |

[The disk format](../docs/disk-format.md#journal) has the layout. The decisions within option 6:

- **A stamp has no checksum of its sector.** The first design had one, which costs a pass over the payload. The block hashes already show *that* a batch is
  incomplete. The stamps only have to show *why*, and an atomic sector has a current stamp exactly if it was written.
- **A stamp has the boot count, not only the lap.** A torn batch leaves sectors of the current lap beyond the journal's end. With the lap alone, a second
  torn batch over them would look complete, and a plain power cut would cause a wait. XFS instead overwrites that range at each mount. That would allow
  stamps of 4 bytes, but adds up to 4 MiB of writes to every start.
- **The descriptor is sealed separately, in the first sector.** With one checksum for a header of several sectors, recovery would have to take the batch's
  extent from unverified bytes.
- **A long header continues after the payloads.** A payload's position is then known when its entry is appended, and a 512-byte head does not limit a batch
  to three writes.
- **The displaced bytes of a flushed entry stay in memory** while a peer may need the entry: 64 bytes a block. Reading them from the header would add a read to each
  replayed entry.
- **The finding is recorded before anything else is written.** The boot record and new stamps overwrite the evidence, and the node marks the replicas only
  after the store has opened. A store property covers a power cut in between.
- **A damaged batch is cut, not kept with its damage.** A damaged entry that is not committed [can block every attach](bugs/damaged_tail_blocks_attach.md), while an
  unverified replica waits only for its peers.

A payload is now hashed and then copied once into the batch's buffer, which replaces the XOR. The stamps touch 8 of every 512 bytes. The copy can go when a
payload arrives in a buffer that nothing else reads during the write.

Measured with `walbd_store_bench /dev/shm/store --replicas 4 --replica-size 8M --journal-size 64M --write-size 256M --batch-entries N`, in three alternating runs on a
32-core machine with a load average near 90, so the CPU times are rough. Format version 1 has neither parity nor stamps. Version 3 was not measured.

| N | Journal bytes per byte: version 1 | Version 4 | CPU µs per block: version 1 | Version 4 |
|--:|--:|--:|--:|--:|
| 1 | 2.000 | 1.125 | 9.5, 9.6, 9.8 | 7.7, 8.4, 8.4 |
| 64 | 1.016 | 1.037 | 4.7, 4.9, 4.8 | 4.8, 4.6, 5.6 |

## Sector size

A 512-byte write to a drive with 4 KiB physical sectors rewrites its neighbors, which may hold an acknowledged batch, and a power cut can then destroy them. A file system
may do the same through its page cache. Batches are therefore packed at 512 bytes only on tmpfs, and on block devices that report no larger physical sector or
minimum I/O size. A device that reports them wrongly, such as a loop device over a file, can damage the previous batch at a power cut. Recovery then finds damage.

There are two exceptions, which both rewrite the same bytes. Recovery rewrites a sector in which it has corrected a byte. And a store that moves to larger sectors after a crash
repeats the start of one sector. Starting that batch at the next boundary was rejected, because every recovery would then have two positions to consider.

## Rings without stamps

A format writes blank sectors in place of zeros, at no further cost, and a sparse copy keeps them. Counting zeros as blank was rejected, because erased
sectors are the typical damage. A store that switches in place has arbitrary bytes in its ring. Stamping all of it at the switch would stall every node at once
for as long as it takes to write 2 to 64 GiB, so the store stamps just ahead of its batches for one lap. Each descriptor says where that lap ends, and a restart resumes it.
The same happens after damage, whose extent is unknown.

## What remains undetectable

Assume that a 512-byte sector is written atomically. The store keeps two invariants:

1. Before a batch is submitted, each of its sectors, and the sector after it, has a durable valid stamp.
2. That stamp's generation is lower than the batch's, because the lap or the boot count has risen since. The exception is a repeated attempt to write
   a boot record, which covers the same sectors as the first attempt and has its content in one sector.

Let B be the first batch that is not intact, and not known durable. Batches are acknowledged in order, so no later batch was acknowledged unless B was complete.

**A power cut alone causes no wait.** Each sector of B is then either new or as before. B is not intact, so one of them is as before. If that is the first, it has an older
valid stamp. Otherwise the descriptor is intact and gives B's extent, within which that sector has an older valid stamp. In both cases recovery finds B torn.

**Damage causes a wait, with one exception.** If B was complete, all of its stamps were current. Recovery finds it torn only if a sector now has a valid stamp of another
generation for the same index and salt. Random bytes have one with probability 2^-32. Zeros and ones never do, guest data never reaches a stamp, and a misdirected
sector has another index. What remains is a sector that returns to content that it had earlier: a lost write, or a rollback.

**No recovery can detect that exception.** If a sector of B returns to the content just before B, the disk equals, byte for byte, one on which the power failed before that sector was
written. That history must be served without the third replica. It is the [rollback of a disk](bugs/known3_old_disk_votes.md), which only witnesses outside the disk can show.

Two narrower cases follow from the invariants, and not from necessity:

- Batches from before the switch have no stamps, and keep the limits of their version.
- Damage to the free sector just after the last batch causes a wait although nothing was lost.

No descriptor covers the first sector of a store's first stamped batch, or of the batch after one that fills the journal during the lap of stamping. The store records
that position in a property before it writes the batch. An empty batch in front was rejected, because one erasure can cover both. The very first batch of a store
needs no record: a store that loses it has no replica. A shard has no properties. So the split stamps its first block, and its batches do not fill a
journal that is still being stamped, except for the boot record after damage.

## The detailed rules, as of commit 784d5b95

Recovery syncs the device, applies the checkpoints from the root on, loads the spills, and applies the
journal from the last checkpoint's position. A batch is *known durable* if a header within the next
16 MiB has a higher `durable_position`.

| Finding | Result |
|---|---|
| One damaged superblock, property record, root or checkpoint mirror | The other copy is used, and the damaged one is rewritten. Each scrub pass starts by rewriting such copies too |
| Both copies damaged | The store does not open |
| A checkpoint that is invalid in mirror 0 and absent from mirror 1 | A torn write: the log ends before it |
| A checkpoint that is damaged after its salt and position in mirror 0 and unreadable in mirror 1, or a block after the last checkpoint that is unreadable in both | The store does not open |
| A checkpoint log that ends below a batch's `checkpoint_position` | The store does not open |
| An incomplete batch that is not known durable, and has a sector with the stamp of another write | A torn write: the journal ends before it |
| A damaged batch that is not known durable, and has no such sector, or an invalid stamp after the last batch | The journal ends before it, and every replica becomes unverified |
| A damaged batch of version 1 to 3 that is not known durable | It counts as a torn write |
| A batch with an unreadable block that is not known durable, or an unreadable block after the last batch | The journal ends before it, and every replica is marked suspect |
| A damaged batch that is not known durable, and an unreadable block where a later header may be | Likewise |
| A damaged payload that is known durable | The entry is kept. Its block reads as damaged until it is repaired from a peer |
| A batch that is not known durable, with at most one wrong byte in each payload block | The bytes are corrected, by the CRC32C and the hash, and the batch is kept |
| A batch of version 3 that is not known durable, is readable, and has one damaged block | The block is restored from the parity, and the batch is kept |
| A damaged header that is known durable | The journal ends before it, and every replica is marked suspect |
| A boot count or durable position below the one published in etcd, or a shard behind another shard's checkpoint | Every replica is marked suspect |
| A damaged or outdated sector of a home page or a delta page | Its 127 blocks, or its four extents, read as damaged until they are rewritten or repaired |
| A damaged block | It reads as damaged until it is rewritten or repaired |
| A newer version in the first intact superblock | The store does not open, and is not changed |

A failed read of a block is retried once. If that fails too, the block is unreadable and counts as
damaged, whatever its checksum. If recovery needs an unreadable block of the journal, of a spill, or of mirror 0 after the last
checkpoint, the store does not open, and the node tries again. The results in the table apply after 20 s if every volume on the
store has a quorum elsewhere, and otherwise after 2 minutes. A sector of the last batches before a crash that returns to
its earlier content looks like a torn write. The comparison with the published progress detects that unless those batches are newer than the last
publication ([proof](journal-stamps.md#what-remains-undetectable)).
