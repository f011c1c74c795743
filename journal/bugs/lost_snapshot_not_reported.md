# A snapshot without a copy is not reported

Status: fixed

Found by a model that [checked the promises](../promise-check.md).

**Symptom.** A snapshot is created while one node is down, and `volume force-recover` later keeps that node's replica. `snapshot list` shows the
snapshot with 0 copies, but `status --check` succeeds and prints no warning. The gateway admits an NBD client of the snapshot, whose reads then wait.
`volume export` fails after 60 s. `volume clone` and `volume rollback` refuse at once. No wrong data is returned.

**Cause, by reading.** The layout still lists the snapshot. A reader treats "the replica has no snapshot" as the answer of a lagging replica, and retries.

**Fix.** Each replica reports the snapshots of its layout that it lacks. If all lack one, `status` warns and `status --check` fails. The plan of the recovery names the snapshot.
Reads of it still wait, because a reader cannot tell a lost snapshot from one that a replica will import.

**Test.** `test_status_reports_a_snapshot_without_a_copy` in `tests/cluster/test_snapshot_recovery.py`.
