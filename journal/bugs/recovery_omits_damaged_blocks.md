# `force-recover` did not state that its survivor's damaged blocks are lost

Status: fixed

**Found by** a model that followed leads from reading the code.

**Symptom.** The survivor had every write, so the statement implied no loss. An earlier block then failed with EIO, although a
discarded replica had it intact.

**Cause.** The statement omitted `damaged_block_count`, even where that damage was the reason for allowing the recovery.

**Fix.** It gives the count, and says that those blocks are lost even if a discarded replica has them. Among equal logs, the copy
with fewer damaged blocks survives. The count covers the damage that reads, resyncs and the scrub have found.

**Cost.** None.

**Test.** `ForcedRecoveryTest.ResyncThatWaitsForALostNodeCanBeGivenUp`.
