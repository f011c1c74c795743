# `status` shows `degraded` for one sample under load

Status: fixed

Found by a model that tested release 0.1.

**Symptom.** Under load and without a fault, `status` sometimes shows a replica as behind, and the next run does not.

**Cause.** The replicas' positions are sampled at different times, and the slowest of three does fall behind for a moment.

**Fix.** `ConfirmFollowers` asks a lagging replica again for up to 0.6 s. At first it did so only for one that the writer still streamed to. One that
had left the writer's window and was replaying got 40 ms. Both now get the same time. A replica that lags for longer is reported, because it
does lack acknowledged writes.

**Cost.** During a long replay, `status` and `volume info` take 0.6 s longer.

**Test.** `VolumeStatusTest.BriefReplayIsNotAFault`. Real processes did not show the bug even before the second step: 862 samples under a write load
were all `ok`, 238 of them with one node on an overloaded core.
