# Brief read errors during a resync destroy a block's last intact copy

Status: open

Found by a model that tested the store.

**Symptom.** A block is damaged on A while C is away, so B [defers it](bug-known31_resync_waits.md). C returns and resyncs from A, while its
disk fails reads for a few seconds. The block is then damaged on all three replicas for good, although C's copy was intact.

**Cause.** A's list of changes is a superset that includes the block. `BlockCopy::KeepMatchingBlocks` treats an unreadable own copy as one
that does not match. Both peers have answered, so `CopyDamagedBlocks` stores the block as damaged, which replaces its checksum.

**Attempts.** None.

**Test.** `tests/reproductions/history/read_error_in_resync_destroys_block.py`, which is expected to fail if C chooses A as its source.
