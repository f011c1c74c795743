# A resync waits for a replica whose disk was replaced

Status: fixed

Found by a model that tested the clients' histories under faults.

**Symptom.** A resync waits forever with all nodes up, if the third replica's disk was replaced. One damaged
block stops the whole volume.

**Cause.** The new store refuses the old replica's id, but `StoreLink` reports that as unreachable, so the
resync keeps waiting.

**Fix.** The voter [defers the block](known31_resync_waits.md), and the volume serves the others. Treating the refusal, or the
controller's `store lost`, as proof of a loss was rejected: a disk that is on its way to another node looks the same, and has the last good copy.

**Cost.** A read of the block and the replacement of the third replica wait until the disk returns, the block is overwritten, or the
operator runs `force-recover`, which now accepts a volume with one replica missing and damaged blocks on both others.

**Test.** `ResyncDamageTest.S9DeferredBlockCanBeOverwritten` and `S9ForcedRecoveryEndsAReplacementThatWaitsForADeferredBlock`.
