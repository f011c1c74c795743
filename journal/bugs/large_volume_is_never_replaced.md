# A replica of a large volume was never replaced

Status: fixed

Found by a model that tested the store at its limits.

**Symptom.** The controller dropped the healthy new replica of a busy 4.5 TiB volume every 60 s as stalled, so the volume stayed on two copies.

**Cause.** The controller judged progress by the count of copied blocks, which stays 0 while a resync lists blocks and discards holes.

**Fix.** A replica reports `resync_step_count`, which rises in those phases too ([design](../repair-progress.md)).

**Cost.** A copy that keeps failing is given up after three more attempts.

**Test.** `RedundancyTest.LearnerStaysWhileItsResyncTakesSteps`, `ResyncStepTest.EachListedPageIsAStep` and `CopyProgressTest`.
