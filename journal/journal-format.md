# The journal's format

**Problem.** A depth-1 write must cost one device write, a loaded store must stay near two device bytes
per byte, and recovery must not accept guest data, an earlier lap or a batch left over from an earlier
crash. It must also tell a torn tail, which it cuts, from damage to acknowledged data.

Options, compared on paper:

1. **Pack records into the last header block and rewrite it.** It saves space at depth 1, but rewrites a
   sector that holds acknowledged data.
2. **Headers in their own ring.** Damage is easy to classify, but each batch takes two writes.
3. **Write, then sync.** Two operations in sequence, and the sync also waits for the flusher's writes.
4. **A header block and its payloads in one synchronous write.** This is built.

Records that arrive in one iteration of the event loop share a batch, with no timer. At most four
batches are in flight, so a slower device gets larger batches. A commit mark joins the next batch, and
starts its own only after 10 ms.

Measured on the simulated disk (`store_test --gtest_filter='WriteAmplificationTest.*'`): 1,000 depth-1
writes take at most 1,001 batches, each of two blocks. At depth 256 the journal writes 1.02 bytes and
the checkpoints 0.006 bytes per appended byte.

**Torn or damaged.** Each header records the durable position at its submission. A bad batch below a
later header's durable position was acknowledged, so it is damage. This costs no I/O. It cannot classify
the last batches before a crash, which nothing follows; the progress published in etcd narrows that gap.
Format version 4 closes it with [a stamp in each sector](journal-stamps.md).

**Read errors.** A failed read was returned as zeros, on the assumption that zeros fail every checksum
and so count as damage. At the end of a log, however, zeros mean "never written". With read errors on
the simulated disk (`ReadErrorTest`), recovery dropped a durable last batch without marking a replica
suspect, and dropped the last checkpoint, after which a copied block read as a hole. The device now
records its unreadable blocks, and recovery does not accept one as the end of a log. The cost is that a
bad sector just after the last batch replaces the store's replicas although nothing was lost. One failed
read of a checksum page also left its blocks damaged, so the read of a block is now retried once.

**Leftover batches.** With several batches in flight, a valid one can survive beyond a torn one, at a
position that the next boot will reach. Each header therefore carries the checksum of the one before it
and the boot count. Test S10 builds that case.

**Payload memory.** A payload is copied once, into an aligned chunk that serves the journal write, dirty
reads and the flush. Two mistakes were found by review:

- g++ 12 compiles `std::ranges::copy` from a span into a byte loop. `std::copy_n` on pointers becomes
  `memmove`.
- The pool assumed that chunks are released in order, apart from at most four. A spilled tail holds 16
  or more, which stopped all reuse and let memory grow at the write rate. It now checks every chunk at
  each checkpoint.

## The order of a checkpoint, as of commit 784d5b95

The order of a checkpoint is: write blocks, sync, write mirror 0, write mirror 1, then reuse journal
space and freed extents. After a full checkpoint, a compaction writes home pages, syncs, writes delta
pages, syncs, and writes both roots in turn. Only then is the log before the full checkpoint reused.
A sync counts only when the syncs and synchronous writes that overlapped it have succeeded too, because a device reports a
failed flush of its cache once. If one of those writes fails for lack of space, the unsynced writes are repeated first.
Before it is written, a checkpoint zeroes the block after its end in each mirror, if that block starts a
checkpoint for that position or cannot be read. Such a checkpoint is left when damage has ended the log
early. It starts less than one lap after the root that recovery found, so later positions are not checked.
