# A read of a lost snapshot waits

Status: open

Found by a model that [checked the promises](../promise-check.md), as a part of [lost_snapshot_not_reported](lost_snapshot_not_reported.md).

**Symptom.** A forced recovery keeps a replica that has missed a snapshot. `status` warns that the snapshot has no copy, but the gateway
admits an NBD client of it, whose reads then wait. `volume export` fails only after 60 s. No wrong data is returned.

**Cause.** A reader cannot tell a lost snapshot from one that a lagging replica will import, so it retries.

**Attempts.** None. An untried fix: fail the read once every replica reports that it lacks the snapshot, which is how `status` decides.

**Test.** `tests/reproductions/snapshots/read_of_lost_snapshot_waits.py` is expected to fail.
