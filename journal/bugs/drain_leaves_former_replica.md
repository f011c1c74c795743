# A drain ended with replicas on the node

Status: fixed

Other script: `drain_misses_concurrent_creation`.

**Found by** models that ran leads from a reading of the code, and that tested the operator's commands.

**Symptom.** `drain --wait` printed "no replica is left" while the node kept a replaced copy of a degraded volume, or while a running `create` was putting volumes on it.

**Cause.** It counted only the members of active records, and `create` read the nodes' modes once.

**Fix.** The drain also counts what the stores report, and the members of `creating` records. A creation reads its nodes' draining keys after it has written its record, so at
least one of the two sees the other, and it places the volume again.

**Cost.** Three batched reads for each new volume. A drain waits while a volume that left the node is degraded. `node remove` cannot ask a stopped node, so it still accepts one with a replaced copy.

**Tests.** `NodeAdminTest.DrainWaitsForAFormerMemberAndNamesTheCause`, `DrainCountsAVolumeThatIsBeingCreated` and `CreationAvoidsANodeThatBeginsToDrainDuringItsSurvey`.

**Reproduction.** The script's `drain --wait` now waits while the volume is degraded. The adapted script ends it after 20 s
and starts the killed node, after which a drain must exit 0 with no replica left.
