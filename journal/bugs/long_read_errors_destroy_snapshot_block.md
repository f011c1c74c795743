# Read errors of over 30 s destroy a snapshot's block

Status: fixed

Found by the model that fixed [read_errors_destroy_snapshot_block](read_errors_destroy_snapshot_block.md), and shown by a model that tested that fix.

**Symptom.** All three replicas fail the reads of one block for 45 s while the guest overwrites it. After the errors had ended, the
snapshot's read of that block failed with `EIO`, although no stored byte had changed.

**Cause.** The flusher must preserve the block before it overwrites it, and its whole shard waits meanwhile. It gave the block up after 30
s in which neither its disk nor a peer had supplied it.

**Fix.** After that wait, `ExtentRelocator` copies the extent. The replica continues in the copy, and the snapshot's delta adopts the original, with the unreadable block in place.
One checkpoint has both changes, in the existing format.

**Cost.** 4 MiB for each such extent, until the delta is merged or deleted.

**What remains.** The block is still given up, on that replica, in these cases:

- Another unreadable block of the extent is not being overwritten. The copy would lose that block of the live volume instead.
  `P9LongReadErrorsOfALiveBlockInTheSameExtentLoseNothing` is an expected failure.
- The extent's checksum page is unreadable too.
- The store has no spare extent.
- One flush round meets more such extents than its checkpoint can describe, which is at least 10.

**Test.** `SnapshotCopyTest.P9ReadErrorsThatOutlastTheFlushersWaitLoseNothing`.
