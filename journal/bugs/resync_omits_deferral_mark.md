# A resync stored an unreadable block as merely damaged, so a forced recovery discarded its last copy

Status: fixed

Found by a model that read the code, and shown on real processes for a hole. The case of intermittent errors was shown in the simulator only.

**Symptom.** Replica B has missed the first write of a block. C is missing from its store, and reads of that block fail for a while on A.
B ends its resync, and `force-recover` can keep B and discard A. Reads of the block fail even after A's fault has ended.

**Cause.** The command [prefers an unreadable block to a deferred one](recovery_keeps_deferred_copy.md), but B had not marked the block as deferred.
With no voter to wait for, `KeepMatchingBlocks` did not ask A about a block that is a hole on B, and so did not learn of the read error.
It also ignored a reply in which A had read the block after all.

**Fix.** A voter asks about holes too, and treats a successful read like a read error: the peer may have an intact copy.

**Cost.** One more request to each peer for a block that no peer supplies.

**Tests.** `ResyncDamageTest.S9ForcedRecoveryKeepsAnUnreadableBlockThatWasAHoleOnThePeer` and `S9ResyncCopiesOrDefersABlockThatItsSourceCanReadOnce`.
