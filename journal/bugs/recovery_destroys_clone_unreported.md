# A recovery of a parent destroys a clone without a report

Status: fixed

Found by a model that tested the store.

**Symptom.** The survivor had missed a snapshot. The plan mentioned neither that nor its clone, the returning replicas were deleted, and the clone's health was `ok` while its reads waited.

**Cause.** Neither the plan nor the clone's health asked which snapshots the replicas have.

**Fix.** A replica reports the snapshots of its layout that it lacks. The plan names each lost snapshot and its clones, and the replicas that may have one are kept. A clone is unavailable while no serving replica of an ancestor has its snapshot.

**Cost.** Kept replicas hold their space until `volume discard-kept`.

**Test.** `test_recovery_names_a_lost_clone_and_keeps_the_replicas_that_restore_it` in `tests/cluster/test_snapshot_recovery.py`.
