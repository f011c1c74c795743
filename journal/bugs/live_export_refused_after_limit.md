# `NAME@live` stays refused after the connection limit was reached

Status: fixed

Found by a model that tested NBD.

**Symptom.** `NAME@live` stays refused after the volume once reached 256 connections. The error advises
stopping the VM or a takeover.

**Cause.** Any failed open clears the route's `has_attached`, although its session still serves.

**Fix.** The export reports whether it still serves, with the result of each open.

**Test.** `test_live_export_opens_after_the_connection_limit_was_reached` in `test_nbd_sessions.py`.
