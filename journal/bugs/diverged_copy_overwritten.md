# A diverged replica that returned after 64 epochs was overwritten

Status: fixed

Found by a model that checked recorded histories.

**Symptom.** After an unnoticed rollback, the only replica with the lost writes returned after 40 connections of a client. It resynced, and nothing was reported.

**Cause.** A replica remembers 64 epochs. The one that conflicts with the absent member's log is among the first that this member missed, which are the first to be forgotten.

**Fix.** When a replica forgets an epoch that starts beyond the highest released seq, some member may not have seen it. The replica keeps the first 64 of those in `missed_epochs`,
and writers pass them on. A returning replica whose log is otherwise unproven checks its last committed entry against them.

A running hash of the epochs was rejected: it cannot be compared without the epochs in between.

**Cost.** Up to 2 KiB in each metadata record, while a member has been away for more than 64 epochs.

**A full list.** The list has the epochs that *any* member missed. If the lagging replica had already missed 64 before the rollback, the conflicting one was not kept. But an epoch that was committed without one of three
voters is on the other two. So a writer that has the lagging replica's promise tells the members, in `absent_voter_seq`, to drop the epochs that it missed.

Keeping the epochs after each member's witnessed position was rejected: a writer can pass on an outdated position of an absent member.

**What remains.** That inference needs an epoch of the present membership. If the membership changes between the rollback and the next epoch, the list stays full, and the
returning replica resyncs as before. `R9ReplicaThatCannotProveItsLogComparesEveryBlock` has that history. A writer of release 0.4 drops the list.

**Tests.** `DivergenceTest.R9ReplicaThatReturnsAfterManyEpochsIsKeptAsDiverged` and `R9ReplicaIsKeptAsDivergedAlthoughTheThirdHadMissedManyEpochs`.
