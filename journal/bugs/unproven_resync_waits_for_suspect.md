# A resync of an unproven log waits for a suspect replica

Status: fixed

Found by a model that read the [fix for unproven logs](unproven_resync_destroys_last_copy.md), and shown by one that tested it.

**Symptom.** With all nodes up, one replica resyncs after over 64 missed epochs, and another is suspect. One block that the
first has missed is damaged on the third. No request of the volume completes until `force-recover`.

**Cause.** `BlockCopy::HasNoCopy` gives up on a suspect peer only if `base.seq` is 0, and an unproven base now keeps its seq.
The suspect replica never supplies the block, and its replacement waits for the same one.

**Fix.** The voter [defers the block](known31_resync_waits.md), whatever the reason for the third replica's failure. Giving up on a
suspect peer unconditionally was rejected, because the source's list is a superset of the changes, so the replica could
[overwrite the last intact copy](full_resync_destroys_last_copy.md).

**Test.** `ResyncDamageTest.S9ResyncDefersABlockBesideASuspectOrEmptyDisk`.
