# A forced recovery keeps a deferred block instead of a briefly unreadable one

Status: fixed

Found by a model that tested the store. It came with [deferred blocks](known31_resync_waits.md).

**Symptom.** Replica B has missed a write, C is down, and reads of that block fail for a while on A. B defers the block and ends its resync.
`force-recover` can then keep B and discard A, with a warning about the damaged block. Reads of it fail even after A's fault has ended.

**Cause.** A and B have equal logs and equal counts of damaged blocks. The choice of the survivor does not distinguish a deferred block,
which has no content, from an unreadable one. Without the deferral, B was still resyncing, so A survived.

**Failed attempt.** `ReplicaStatus::deferred_block_count` at first only broke ties between equal counts of damaged blocks. B still survived if
A had a second unreadable block. It also could if C's replica was missing from its store, because B then stored the block as merely damaged.

**Fix.** Among equal logs, the survivor has the fewest deferred blocks, and then the fewest damaged ones. A resync marks a block as deferred
whenever a peer has a read error for it. The deferral position cannot decide this, because writers pass it to every member.

That order alone [kept a failing disk](recovery_keeps_failing_disk.md), so the command refuses if the two counts disagree.

**Cost.** One replica survives. A block that only B has is rewritten on A by A's repair, and is lost if A can never read that sector.

**Test.** The three tests `ResyncDamageTest.S9ForcedRecovery*Unreadable*`, and `S9StatusCountsADeferredBlockUntilItIsRepaired`.
