# A forced recovery keeps a deferred block instead of a briefly unreadable one

Status: partly fixed

Found by a model that tested the store. It came with [deferred blocks](bug-known31_resync_waits.md).

**Symptom.** Replica B has missed a write, C is down, and reads of that block fail for a while on A. B defers the block and ends its resync.
`force-recover` can then keep B and discard A, with a warning about the damaged block. Reads of it fail even after A's fault has ended.

**Cause.** A and B have equal logs and equal counts of damaged blocks. The choice of the survivor does not distinguish a deferred block,
which has no content, from an unreadable one. Without the deferral, B was still resyncing, so A survived.

**Fix.** A replica reports `ReplicaStatus::deferred_block_count`. Among equal logs and equal counts of damaged blocks, the survivor has
the fewest deferred ones. The deferral position cannot decide this, because writers pass it to every member.

**Test.** `ResyncDamageTest.S9ForcedRecoveryPrefersAnUnreadableBlockToADeferredBlock` and `S9StatusCountsADeferredBlockUntilItIsRepaired`.

**Still open.** If A also cannot read a block that B has intact, A has two damaged blocks and B has one. `FindBestCopy` compares those
counts first, so B survives and the deferred block is lost. `tests/reproductions/history/recovery_keeps_deferred_copy.py` is expected to fail.
