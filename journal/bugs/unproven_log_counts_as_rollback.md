# A replica that restarted an unproven log was reported as rolled back

Status: fixed

Found by the simulator. No release had it.

**Symptom.** A replica on an intact disk became suspect, and was replaced.

**Cause.** A replica [without a proof](diverged_replica_rejoins.md) cuts its log at its commit seq and then restarts it. If the
restart was slow, the writer's next request named an acknowledged entry that had been cut.

**Fix.** Until the replica has matched again, only the epochs are compared.

**Test.** `LogProofTest.SlowRestartOfAnUnprovenLogIsNoRollback`.
