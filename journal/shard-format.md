# Shards on disk

**Problem.** One store loop spends 15 to 22 µs on a write, and 150,000 writes/s allow 6.7. In a prototype with 10 µs of logic a write, six shards sustained
125,000 to 200,000 writes/s at a p99 of 1 ms, and one journal behind six network threads 50,000 to 75,000. So one device needs several journals, each run by one thread. The device has to stay
the unit of failure, one volume must still be able to fill it, and a store of release 0.3 must convert in place.

[The disk format](../docs/disk-format.md#shards) has the result. This entry has the choices. Only the chosen options were built, so the sizes of the others are computed.

## Dividing the device

| Option | Why not |
|---|---|
| Partition the device into N stores | A volume gets 1/N of the space, a conversion moves data, and the controller sees N failure units |
| N journals, one flusher and one checkpoint log | Every entry is handed to another thread, which is the cost that shards are to remove |
| **N journals and N checkpoint logs in the existing regions, and one pool of extents** | Built |

A shard is the former store, run on a view of the superblock with other offsets and sizes. The journal, the flusher and the checkpoint log needed no change in logic. A write to a
mapped extent takes no lock. It stores to three counters in cache lines that only its shard writes.

The price is that a volume has 1/N of the journal, 256 MiB by default, for bursts and for the entries that it retains for a lagging peer.

## Checksum pages

A delta page serves 32 extents, which may now belong to eight shards.

| Option | Why not |
|---|---|
| Shared delta pages under a lock | An overflow evicts another shard's extent to its home page. Page versions and the repetition of unsynced writes would cross threads too |
| Allocate groups of 32 extents to a shard | Free space is stranded in units of 127 MiB, and a move needs groups that hold one replica |
| **A set of delta pages for each shard** | Built. Each set takes 1/32,512 of the device from the checkpoint logs |

The logs have at most 2 GiB. The first layout therefore gave a device above 7.9 TiB fewer shards, and one of 20 TiB only three. Larger logs would have helped only new stores, and release 0.3 refuses
them. A large device instead gives its last extents to the further shards, 0.04% of its capacity at 20 TiB. The lowest extent is allocated first, so they are free unless the store has been nearly full.

A shard's delta page keeps stale entries for extents that it has freed. The single store evicted those harmlessly to the free extent's home page. With shards that would destroy another shard's
checksums, so a recovery marks every extent that the shard does not map as removed, and a freed extent waits for a compaction that may be writing it.

## The split

The split runs while the store opens. Resizing a live ring under load would have needed a second journal protocol for an event that happens once.

- **No new salt.** The block hashes must stay valid, and a second salt for the rings would have invalidated every stamp, so that each new store wrote its first lap twice. Starting the
  new positions one lap later makes the existing checks reject all leftovers.
- **The mirrors are the staging area.** The new logs are written over mirror 1 while the old one has mirror 0, so the split needs no free extent. For those few writes, the checkpoints have one copy.
- **All replicas stay in shard 0.** Distributing them would rewrite 0.1% of the device before the store serves. Shard 0 instead gets a slice large enough for them, and moves spread them later.
- **Progress and boot count continue without a jump.** A jump would hide a rollback from the comparison with a receipt.

A format followed by the split and the opening of eight shards is the only way to a sharded store, so every test of shards runs the conversion. The split and the opening of an empty store took 100 to 290 ms.

## Failures

- **The recoveries run together, with barriers.** Opening shard 0 first would need a second pass over every journal, whose read errors could differ from the first.
- **A sum of progress is not enough.** If an idle shard loses its last batch, the later writes of a busy one raise the sum past the published value. One journal had no such gap. The first version only listed the progress of all shards in each
  checkpoint, which still missed a batch that was published before the next checkpoint. The record in etcd and the receipts now have each shard's position too. The list in the checkpoints stays: in one journal, the batches of other
  replicas prove an idle replica's last batch durable before any publication. What [remains undetectable](journal-stamps.md#what-remains-undetectable) is a batch that reverts to its earlier content and is newer than both the last publication and
  every other shard's last checkpoint.
- **A failed flush is reported once**, perhaps to another shard. A sync polls the other shards' counters of started and finished flushes, which keeps wakeups off their write path.
- **A check for space and the allocation are two steps.** The check withholds the extents until the end of the loop's iteration. A shard that is refused retries after 20 ms, since nothing wakes it.

## Moves

| Option for the checksums | Why not |
|---|---|
| Put them in the target's checkpoint | 12 KiB an extent, 3 GiB for a volume of 1 TiB |
| Put only the delta entries and page versions there | Up to 63 MB for 1 TiB. Worse, a replay would reset a page's version after two later writes of it, and void it |
| **Evict the delta entries to the home pages, and pass the pages' versions** | Built. No checkpoint record changes |

The first plan resolved duplicates by a count of moves. A replica id can be deleted and created again, which resets the count, so the two copies have a random id instead. The target does not serve until
the source's deletion is checkpointed, so both copies are always equal.

The replica is offline for the move, and its two peers keep the quorum. These times are of an otherwise idle store on one loop, on a shared 32-vCPU VM. The replica had one written block in each extent.

| Allocated size | Delta entries | tmpfs | ext4 on a virtual disk |
|--:|---|--:|--:|
| 1 GiB | In every extent | 10 to 16 ms | 20 to 77 ms |
| 100 GiB | In every extent | 0.28 to 0.44 s | 0.5 to 1.6 s |
| 100 GiB | None | 35 ms | 0.18 to 0.23 s |

The first version rewrote every home page, so the last row was like the second. With the compaction's usual 8 groups at a time in place of 32, and a CRC32C for each candidate version of a sector, the second row
was 0.32 to 0.51 s and 0.8 to 2.1 s in runs that alternated with these, and up to 3.1 s on ext4 when the machine was busier. The other rows are from before that change. A replica of 1 TiB under
random writes would be offline for 5 to 16 s (extrapolated). Evicting while the replica still serves would help little, because the replicas that move are busy ones, which write to every extent again meanwhile.

The source's deletion was first reported through the queue that discards extents, where it could wait for minutes behind a large deletion. It is now reported with its checkpoint.

Since release 0.4, moves run [only while a store opens](shard-moves.md), and a full file system ends them.

## Tests

`CrashTest` runs its model on three shards with concurrent moves. `SplitTest` and `ShardMoveTest` cut the power at every write, sync and discard of a split, from each format version, and of a move. `LargeSplitTest` samples those of a simulated 20 TiB device. `StoreConversionTest` splits
a store that release 0.3 wrote. `ShardStressTest` runs four threads under ThreadSanitizer. Disabling the marking of foreign extents, the shared flush results, the checkpoints' progress and the recorded verdict together
failed the test of each.

## The detailed rules, as of commit 784d5b95

From version 4, a store has one to eight shards. Each has its own replicas, journal, checkpoint log, root and delta pages, in the formats above. They share the
superblock, the properties, the salt, the home pages and the extents. An extent and its home page belong to the shard whose checkpoint maps it.
[The journal entry](shard-format.md) has the reasons.

| Region | Division among N shards |
|---|---|
| Journal | N rings of equal size, rounded down to 4 KiB |
| Each mirror of the checkpoint log | N slices. The superblock has the size of those after the first, a multiple of 512 KiB, and shard 0 has the rest |
| A slice | The root, then half of the shard's delta pages: the even ones in mirror 0 and the odd ones in mirror 1. The ring ends the slice, and its size is a multiple of 256 KiB |
| Delta pages | They stay those of shard 0, whose slices have none |

A ring must be as large as the delta pages in its slice. If the mirrors are too small for that, as on a device above 7.9 TiB, shard 0 keeps them whole, and the further slices are in the
last extents of the block region: first those of mirror 0, then those of mirror 1, and then one unused extent. Each such slice has a ring of at least the size in the superblock. They take 0.04% of the capacity at 20 TiB.

The roots in the header are zeros. A shard holds at most one replica per 512 KiB of its share of a mirror, and one per 384 KiB of its ring.

N is the highest count for which a shard gets 64 MiB of journal and a share of 4 MiB, and shard 0 can hold the replicas that exist at the split. That is 8 for a new store with a journal of 512 MiB
or more, on a device of any size. A large store whose last extents are in use or reserved at the split gets fewer: 3 at 20 TiB. N never changes afterwards.

#### The split

A format writes one shard. A store of version 4 is split while it opens, and all its replicas stay in shard 0.

1. The store recovers, flushes its journal, and writes and compacts a full checkpoint.
2. It writes each shard's first checkpoint and root to mirror 1. A crash leaves one shard, whose recovery repairs mirror 1.
3. It writes the superblocks, and then mirror 0. A crash leaves all shards, whose recoveries repair mirror 0.

The new journal and checkpoint positions are at least one lap beyond the old ones, so whatever remains in a ring counts as an earlier lap. On a full file system,
the split is left to the next start.

#### Opening

The shards recover together. All apply their checkpoints and claim their extents before any replays its journal. A finding of one shard applies to the replicas of
all. It is recorded in property 3 before the first boot record, and cleared after the last.

A shard's *progress* is its durable journal position plus the value of its last boot record, modulo 2^64. The store's durable position is the sum. The record in etcd, a receipt and
every checkpoint list the progress of each shard, so the writes of one shard cannot hide that another has lost a batch.

A sync of one shard counts only when the overlapping syncs and synchronous writes of all shards have succeeded. A freed extent returns to the
pool only when its shard has no unsynced write of its home page.

#### Moves

A replica changes shards without a copy of its blocks.

1. The source flushes it, and writes a full checkpoint with a new, even, random move id. The compaction moves the delta entries of its extents to their home pages.
2. The target writes a full checkpoint. The compaction gives its delta pages the versions of those home pages, and no entries for them.
3. The target writes a full checkpoint that has the replica, with the move id plus 1.
4. The source deletes the replica without freeing its extents. The target serves it when that deletion is checkpointed.

The target refuses the replica unless the store has 6 spare extents, because both shards reserve its spills until step 4. A recovery that finds both move ids performs step 4 before the store opens, and on a full file system waits for space to do so. A move rewrites
at most 4 KiB for each extent, 0.1% of the replica's allocated size.
