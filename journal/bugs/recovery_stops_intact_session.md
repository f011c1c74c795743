# A forced recovery stopped a session that had lost no write

Status: fixed

Found by the simulator.

**Symptom.** After `force-recover`, a connected client was disconnected with "recovered to an earlier state", although the survivor
had all its writes. It continued only if its gateway reached the replicas before the controller did.

**Cause.** After another writer's epoch, the session assumed that the epoch which would show a loss had left the log's history.

**Fix.** If the history still lists the session's own epoch, it lists the next one too, and that decides.

**Test.** `ForcedRecoveryTest.WriterThatLostNoWriteContinuesAfterAMaintenanceEpoch`.
