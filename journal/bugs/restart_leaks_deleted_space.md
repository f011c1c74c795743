# A restart during a deletion leaves the space allocated

Status: partly fixed

Found by a model that tested the store.

**Symptom.** A node restart during a deletion leaves the data in the store's file. Deleting a large thin
volume can time out. `status` shows the space as free, but the file keeps it, with the deleted data. On
release 0.1, a deletion of a large thin volume also gave up after 10 s, which has not been seen since.

**Cause.** Freed extents are discarded from a queue in memory, and recovery marks them free without a discard.

**Fix.** After a start, a store finds with `SEEK_DATA` the free extents that still take space in its file, and discards them in the
background. That also returns what earlier releases leaked.

From format version 3 the command cannot time out: the tombstone commits the deletion before any discard, and the command succeeds
whether or not the stores finish within its wait.

**What remains.** Before that version, only the replicas' deletion excludes a writer, and it is reported after the discards. So the command can time out.
On a block device, which cannot list its allocated ranges, extents whose discard a restart interrupted are free but not trimmed.
No fix has been tried for either. The second needs the pending discards in the checkpoint, which changes its format, or a discard of all free extents at each start.

**Tests.** `DeviceFaultTest.RestartDuringADeletionReturnsTheSpace` and `VolumeDeletionTest.SucceedsWhileTheStoresStillDiscardTheReplicas`. For the block device,
`tests/reproductions/store/restart_leaks_deleted_space.py`, which is expected to fail. No test shows the timeout, which depends on the disk's speed.
