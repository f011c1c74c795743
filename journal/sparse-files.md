# Sparse store files

**Problem.** Deleting three store files took 7 minutes after a test of random first writes. ext4 gives
each block of a sparse file its own piece of the disk, and with the `discard` mount option it sends one
discard per piece.

| Option | Why not |
|---|---|
| Preallocate the file | A development cluster has three files of 1 TiB |
| Preallocate an extent at its first write | One block takes 4 MiB, and formatting a guest's file system touches thousands of extents |
| Preallocate an extent at its eighth block write | Built. It takes at most 127 times what was written |

With 5,000 random first writes to 128 MiB of volumes, a store file had 3,973 physically contiguous pieces
before and 20 after. With 30,000 writes to 512 MiB, removing the cluster and syncing took 129 s before and
18 s after, in one run each on a disk that had other load. The files took 234 and 646 MiB, including a
journal of 128 MiB. The mean write latency of that run was 19 and 37 ms, and of two shorter runs equal;
`fallocate` takes the file's lock, as each write into a hole does. tmpfs is not preallocated.

## Returning space

Extents were discarded between two checkpoints, so deleting a large replica stopped the flusher until
the last discard. And on a full file system a deletion waited for its flush round, which waited for space.

Discards now have a queue of their own. While writes find no space, it also discards the extents of each
replica whose deletion is durable in the journal, which needs no new space. The extents are reused only
after the checkpoint, as before, and one queue orders that after the early discard.

A discard of part of an extent returns nothing. Punching those blocks would have to be ordered against
later rounds' writes of them, and would fragment the file again.

## The checkpoint log

A profile of steady overwrites on tmpfs showed 4.7% of a store's time in clearing new pages, although
every block was prefilled. They were the checkpoint logs. A 1 TiB store has two rings of 2 GiB, sized for
the largest change records, and normally uses a few MiB of each. So every sparse store grew by 4 GiB.

A compaction now discards the whole MiB that it has freed. Restarting the ring early would have avoided
writes into holes too, but needs a rule for the space of the next snapshot, and a change to recovery. The
cost of discarding is that a checkpoint always needs new space, so it waits on a full file system, as it
already did during the ring's first lap.

## The rules in release 0.4

A store file takes space only where it was written. On a disk file system, an extent is allocated whole
after its eighth block write, which keeps the file contiguous. Space returns to the file system, or to
the drive, one extent at a time: when a replica is deleted, or when every block of an extent has been
discarded. On a full file system writes wait, and a deletion still completes and returns its space.
The last 1/32 of the journal, at most 8 MiB, is then reserved for deletions, and attaches that need it wait.
After a start, free extents that still take space in the file are discarded in the background. On btrfs, a node
creates its file without copy-on-write, so that journal writes need no free space.
