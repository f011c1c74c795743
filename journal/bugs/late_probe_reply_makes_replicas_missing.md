# Under overload, `status` reported a store's replicas as missing

Status: fixed

Found by a model that ran `walbd status` beside a saturating load on 180 nodes.

**Symptom.** With every node up, up to 533 of 12,000 volumes had a replica "missing from its store", and up to 9 showed "its quorum is lost: restore a disk, or run force-recover". Release 0.4 does the same.

**Cause.** `StoreProbe::SurveyAllReplicas` copied the probe's result for each store that it had not asked again, but only after it had waited for the other stores. A reply to the probe that
arrives in that wait lists no replica, and becomes the store's status. Only `GetClusterStatus` uses the probe.

**Fix.** It copies those results, which are timeouts, before the wait. The run on 180 nodes was not repeated.

**Test.** `SurveyTest.ReplyToTheProbeAfterItsTimeoutIsNotTheStatusOfTheStore`.
