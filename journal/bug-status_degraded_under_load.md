# `status` shows `degraded` for one sample under load

Status: open

Found by a model that tested release 0.1.

**Symptom.** Under load and without a fault, `status` sometimes shows a replica as behind, and the next run does not.

**Cause.** The replicas' positions are sampled at different times, and the slowest of three does fall behind for a moment.

**Fix.** `ConfirmFollowers` asks a lagging replica again for up to 0.6 s. Nothing else has been tried.

**Test.** It has no expected failure. With this release, 314 samples under a write load on a saturated machine were all `ok`.
