# A running import is reported as a lost quorum

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** During every incremental import, `status` showed `unavailable` and advised to bring back a node, with three current replicas.

**Cause.** An import's layout has a rollback, which made the volume unavailable, and `status` took every unavailable volume for one without a quorum.

**Fix.** A volume that a running import owns keeps its replicas' health. A rollback and a clone with an unreadable parent are problems of their own, with their
own actions. A replica with a damaged snapshot is listed as damaged.

**Cost.** None.

**Test.** `test_running_import_is_no_problem_of_the_cluster` in `tests/cluster/test_incremental_backup.py`,
`DiagnosisTest.UnavailableVolumeWithAQuorumGetsItsOwnCause` and `DiagnosisTest.DamagedSnapshotIsAProblem`.
