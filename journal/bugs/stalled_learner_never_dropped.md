# A repair that makes no progress keeps its target

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** A repair whose target is full or cut off from the gateway never moves to a free node. The volume
stays on two copies beside an empty node, while `status` shows a repair and an estimate.

**Cause.** The progress timeout only frees the repair's slots. `PlanLearnerStep` drops a learner only if it is
lost, unreachable or too slow.

**Fix.** After 60 s without progress, the learner is dropped if a quorum is intact and another node has room,
unless it is queued behind another resync. Its store is not offered that volume for 5 minutes.

**Cost.** The partial copy is lost.

**Test.** `RedundancyTest.StalledLearnerIsReplacedOnAnotherStore`.
