# A failed flatten blocks every snapshot

Status: fixed

Found by a model that tested backups and mirrors.

**Symptom.** A flatten failed because a node was down, and the clone refused snapshots until an operator repeated it.

**Cause.** Only a successful flatten cleared `is_flattening`.

**Fix.** A flatten is refused while a voter does not answer, and is canceled when it stalls. The copied blocks remain. A controller takes over a flatten after
30 s. A run finishes only if no snapshot was requested since its start, because a rollback after a cancellation could restore holes.

**Cost.** Beside a command that runs for more than 30 s, the controller repeats the reads that prove the copies.

**Test.** `FlattenTest.ExcludesSnapshotsAndWaitsForEveryVoter`, and `PausePointTest` (`*Flatten_Kill`).
