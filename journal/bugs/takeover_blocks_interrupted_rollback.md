# A takeover keeps an interrupted rollback from finishing

Status: fixed

Found by a model that tested snapshots.

**Symptom.** After a host died during a rollback, `volume takeover` left the volume unavailable for as long as its handover was open. `volume set --read-only`
did the same.

**Cause.** A completed handover admitted only its destination, and so refused the rollback's own session. A read-only volume held that session's writes.

**Fix.** The session that presents the rollback's id is admitted beside any handover, and writes to a read-only volume. `--read-only` is refused during a
rollback.

**Cost.** None. A rollback that is interrupted before it has started, as `volume info` shows, is canceled and not finished.

**Test.** `RollbackTest.ControllerFinishesAnInterruptedRollbackAfterATakeover`.

**The reproduction.** The first script kills the rollback before it has written anything, and a controller now cancels such a rollback. It passes with this change. A model that did not write the fix has checked it.

```diff
@@ -24,3 +24,4 @@
             command.send_signal(signal.SIGSTOP)
-            if is_rolling_back():
+            # A rollback that is "not started" has written nothing, and a controller cancels it.
+            if "rollback incomplete" in cluster.cli("volume", "info", "db").text:
                 break
```
