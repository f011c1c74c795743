# A recovery brings back an ended attachment

Status: fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** `force-recover` can bring back an exited VM's attachment. Other gateways are refused until an operator ends it again.

**Cause.** The ownership record is stored with the replicas, so it returns to the survivor's state.

**Fix.** The recovery already marks the record, so that its VM never attaches again. A new client now fences that VM and takes the volume.

Ending the attachment in the recovery itself was rejected. A VM that still runs could then complete a migration under an open
handover, with caches that hold the lost writes. So the record still refuses a migrated guest [while a handover is open](recovery_reopens_handover.md).

**Cost.** `volume info` names the earlier VM until the next attach.

**Test.** `AttachmentTest.RecoveryFromAReplicaThatMissedAnExitAdmitsANewVm`.
