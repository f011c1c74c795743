# A diverged replica that returned after 64 epochs was overwritten

Status: fixed

Found by a model that checked recorded histories.

**Symptom.** After an unnoticed rollback, the only replica with the lost writes returned after 40 connections of a client. It resynced, and nothing was reported.

**Cause.** A replica remembers 64 epochs. The one that conflicts with the absent member's log is among the first that this member missed, which are the first to be forgotten.

**Fix.** When a replica forgets an epoch that starts beyond the highest released seq, some member may not have seen it. The replica keeps the first 64 of those in `missed_epochs`,
and writers pass them on. A returning replica whose log is otherwise unproven checks its last committed entry against them.

A running hash of the epochs was rejected: it cannot be compared without the epochs in between.

**Cost.** Up to 2 KiB in each metadata record, while a member has been away for more than 64 epochs.

**What remains.** The list has the epochs that *any* member missed. If the lagging replica had already missed 64 epochs before the rollback, the conflicting one is not kept, and the
returning replica resyncs as before. `R9ReplicaThatCannotProveItsLogComparesEveryBlock` has that history. A writer of release 0.4 drops the list.

**Test.** `DivergenceTest.R9ReplicaThatReturnsAfterManyEpochsIsKeptAsDiverged`.
