# Brief read errors during a resync destroy a block's last intact copy

Status: fixed

Found by a model that tested the store.

**Symptom.** A block is damaged on A while C is away, so B [defers it](known31_resync_waits.md). C returns and resyncs from A, while its
disk fails reads for a few seconds. The block is then damaged on all three replicas for good, although C's copy was intact.

**Cause.** A's list of changes is a superset that includes the block. `BlockCopy::KeepMatchingBlocks` treats an unreadable own copy as one
that does not match. Both peers have answered, so `CopyDamagedBlocks` stores the block as damaged, which replaces its checksum.

**Fix.** The replica asks its peers about an unreadable copy too. If one has deferred the block no later than the replica's base, the block is
unchanged, and the replica leaves its copy and checksum as they are.

**Test.** `ResyncDamageTest.S9ResyncKeepsItsUnreadableCopyOfADeferredBlock`.
