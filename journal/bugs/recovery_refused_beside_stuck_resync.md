# `force-recover` refuses a volume whose resync is stuck

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** With one replica lost and one resync out of space, a volume is unavailable and `force-recover`
refuses. `volume info` says that the volume has no quorum, and `force-recover` says that it has one. A current
learner cannot join.

**Cause.** `HasWorkingQuorum` assumes that a resync from an undamaged source ends. The learner needs a
committed layout, to which a resyncing voter does not count.

**Fix.** A resyncing replica whose store reports a shortage of space no longer counts toward that quorum.

**Test.** `ForcedRecoveryTest.ResyncOnAFullFileSystemDoesNotPreventARecovery`.
