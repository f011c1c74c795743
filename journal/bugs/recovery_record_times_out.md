# A forced recovery on nodes of release 0.2 timed out

Status: fixed

Found by CI, in one run of `tests/cluster/test_recovery_on_old_stores.py`. [Another fix](old_survivor_readmits_read_only_vm.md) caused it.

**Symptom.** `force-recover` failed after 30 s, because the survivor "did not record the recovery". The volume stayed in the state `recovering`.

**Cause.** Inferred from the logs and the code: a gateway's session displaced the command's maintenance writer, and then stopped because of the recovery.
`RecordForcedRecovery` ignored the stop of its writer, so nothing started an epoch.

**Fix.** It starts a new writer after a stop.

**Test.** `ForcedRecoveryTest.RecoveryIsRecordedAfterAClientHasStoppedTheMaintenanceWriter`.
