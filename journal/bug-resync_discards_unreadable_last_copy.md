# A resync discards its briefly unreadable copy of a block that both peers have lost

Status: open

Found by a model that tested the store.

**Symptom.** A block is damaged on A and B while C is away. C returns and resyncs, while its disk fails reads for a few seconds. The block
is then damaged on all three replicas for good, although C's copy was intact.

**Cause.** The source's list of changes is a superset that includes the block. `BlockCopy::KeepMatchingBlocks` cannot compare an unreadable
copy with a peer's hash, so `CopyDamagedBlocks` stores the block as damaged, which replaces its checksum. Only a block that a peer has deferred
[is kept](bug-read_error_in_resync_destroys_block.md).

**Attempts.** None.

**Test.** `tests/reproductions/history/resync_discards_unreadable_last_copy.py`, which is expected to fail.
