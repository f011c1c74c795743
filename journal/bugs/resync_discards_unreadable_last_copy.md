# A resync discards its briefly unreadable copy of a block that both peers have lost

Status: fixed

Found by a model that tested the store.

**Symptom.** A block is damaged on A and B while C is away. C returns and resyncs, while its disk fails reads for a few seconds. The block
is then damaged on all three replicas for good, although C's copy was intact.

**Cause.** The source's list of changes is a superset that includes the block. `BlockCopy::KeepMatchingBlocks` cannot compare an unreadable
copy with a peer's hash, so `CopyDamagedBlocks` stores the block as damaged, which replaces its checksum. Only a block that a peer has deferred
[is kept](read_error_in_resync_destroys_block.md).

**Failed attempt.** The resync retried for 30 s after a read error, and then stored the block as damaged. A longer fault still lost it.

**Fix.** The attempt fails for as long as the own copy is unreadable and a peer may have a checksum that would prove it current. Attempts
are up to 2 s apart. The change only makes a resync wait, so it cannot lose a write.

**Cost.** With a permanent bad sector there, the replica keeps resyncing until the block is overwritten or discarded. `status` lists the resync,
and the node's log names the block. The other two replicas serve the volume. Without one of them,
[the whole volume waits](known31_resync_waits.md).

**Test.** `ResyncDamageTest.S9ResyncKeepsItsUnreadableLastCopyWithoutATimeout` and `S9ResyncWaitsUntilItsLastIntactCopyIsReadable`.
