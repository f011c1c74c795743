# A lagging replica keeps a returning client out, and an unforced deletion succeeds

Status: open

Found by a model that tested recent fixes of the writer, the replicas and the stores.

**Symptom.** A plain client attaches while one node is down. The other nodes crash, and one returns together with the first. The
gateway is back within 3 s, but an unforced `volume delete` removes the connected client's volume.

**Cause.** The controller's maintenance epoch makes the session probe again. The lagging replica has reserved itself for the last
session of its outdated log, so it refuses those probes for 7 s. A probe claims nothing, and the deletion proceeds at the expiry.

**Fix.** None has been tried yet. One option: reserve for the session of the log's current last epoch.

**Test.** `tests/reproductions/history/lagging_replica_reserves_old_session.py`, which is expected to fail.
