# A controller cancels the rollback of a running command

Status: fixed

Found by a model that tested the fixes for [late commands](../late-commands.md). No release has the bug.

**Symptom.** `volume rollback` failed with "was changed by a concurrent operation" whenever its host could not reach one of the three nodes, and in 1 of 14 runs
beside a dead node. An incremental import begins with the same steps.

**Cause.** A controller canceled every rollback that had been "not started" for 10 s. The command's first record alone waits 10 s for a member that does not answer.

**Fix.** `ResumeRollback` cancels nothing while the session of a rollback or an import owns the replicas. The attach already had that effect on a confirmed rollback.

**Cost.** None. The session of a killed or paused command loses its claim.

**Test.** `RollbackTest.ControllerDoesNotCancelTheRollbackOfARunningCommand`.
