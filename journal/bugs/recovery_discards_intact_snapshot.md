# A recovery discards the only intact copy of a snapshot's block

Status: fixed

Found by a model that tested the store.

**Symptom.** Two replicas had equal logs. The recovery kept the one with a damaged snapshot block, which then gave EIO for good.

**Cause.** The scan before a recovery read only live blocks, and the ranking ignored snapshots.

**Fix.** The scan also reads what each snapshot has preserved, which makes the replica repair it from its peer. Missing and damaged snapshots break a tie, and the plan states known damage. A survivor that `--from` names is scanned too.

**Cost.** The plan reads the snapshots of each candidate.

**Test.** `test_snapshot_block_is_repaired_from_the_replica_that_is_discarded` in `tests/cluster/test_recovery_keeps_intact_copies.py`.
