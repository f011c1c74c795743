# `NAME@live` stays refused after the connection limit was reached

Status: open

Found by a model that tested NBD.

**Symptom.** `NAME@live` stays refused after the volume once reached 256 connections. The error advises
stopping the VM or a takeover.

**Cause.** Any failed open clears the route's `has_attached`, although its session still serves.

**Fix.** No fix has been tried yet. One option: clear it only when the session has stopped.

**Test.** `tests/reproductions/nbd/live_export_refused_after_limit.py`, which is expected to fail.
