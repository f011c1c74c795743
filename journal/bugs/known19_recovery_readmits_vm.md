# A forced recovery readmitted a fenced or outdated VM

Status: fixed

Found by reading. The manual listed it as a limit of P7.

**Symptom.** A VM whose gateway had missed its takeover continued after `force-recover`, if the survivor had missed it too. A handover's
destination got the volume at its source's exit, although the recovery had lost writes that its guest had seen.

**Cause.** The ownership record returns to the survivor's state. Its VM was refused only in a new session, and its destination not at all.

**Fix.** No VM that ran before a recovery attaches after it. The recorded VM is refused in an open session too, the recorded destination is
fenced, and a destination's session ends when it sees the recovery's generation.

Keeping the fenced VMs in etcd was rejected: a restore rolls that back too, and a destination fences its source without etcd.

**Cost.** A VM that stayed connected and lost no write no longer continues. The manual already said to stop it first.

**Test.** `P7FencedVmWithAnOpenSessionDoesNotReturnAfterARecovery`, `P7DestinationDoesNotSucceedItsSourceAfterAForcedRecovery` and
`P7NoVmContinuesAfterAForcedRecovery` of `AttachmentTest`.
