# A resync discards its briefly unreadable copy of a block that both peers have lost

Status: partly fixed

Found by a model that tested the store.

**Symptom.** A block is damaged on A and B while C is away. C returns and resyncs, while its disk fails reads for a few seconds. The block
is then damaged on all three replicas for good, although C's copy was intact.

**Cause.** The source's list of changes is a superset that includes the block. `BlockCopy::KeepMatchingBlocks` cannot compare an unreadable
copy with a peer's hash, so `CopyDamagedBlocks` stores the block as damaged, which replaces its checksum. Only a block that a peer has deferred
[is kept](bug-read_error_in_resync_destroys_block.md).

**Fix.** If the store had a read error during the comparison, the attempt fails and is repeated. The block is stored as damaged only
after 30 s, so that a bad sector does not block the resync forever, and never while the device is known to fail every read.

**Cost.** A batch with a block that is lost on both peers and on a bad sector here delays the resync by 30 s.

**Test.** `ResyncDamageTest.S9ResyncWaitsUntilItsLastIntactCopyIsReadable`.

**Still open.** A single block that is unreadable for over 30 s, and then recovers, is still discarded if no peer's record of changes
shows it unchanged. `tests/reproductions/history/resync_discards_unreadable_last_copy.py` is expected to fail.
