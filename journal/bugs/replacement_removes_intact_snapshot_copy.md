# A replacement removes the only intact copy of a snapshot's block

Status: fixed

Found by a model that tested the store.

**Symptom.** One replica has a damaged block of a snapshot, a second resyncs from it, and the third is down until it is replaced. The block then gives EIO for good,
although the third disk has it.

**Cause.** The resync [overwrote its own intact copy](resync_erases_last_copy_of_snapshots.md). The learner then stored a block as damaged as soon as the peers that answered said so, and
a read error counted as damage too.

**Fix.** A learner stores a block as damaged only when every voter that may have a copy has just reported it as damaged, without a read error. A replica also records durably
that it has a damaged snapshot. After a restart it counts as damaged until it has read its snapshots again.

**Cost.** As for a live block, such a replacement waits for the silent voter, and logs why. Deleting the snapshot ends the wait.

**Tests.** `P9ReplacementWaitsForTheVoterWithTheOnlyIntactCopy`, `P9ReplacementWaitsForTheEndOfAReadError` and `RestartedReplicaStillReportsItsDamagedSnapshot`.
