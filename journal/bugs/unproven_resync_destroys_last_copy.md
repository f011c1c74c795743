# A resync of an unproven log destroyed the last intact copy of a block

Status: fixed

Found by a model that tested the [fix for diverged replicas](diverged_replica_rejoins.md). No release had it.

**Symptom.** A node was down while a volume was opened 70 times. A block that it had intact was damaged on its peers. When it
returned, it stored the block as damaged, and reads failed for good.

**Cause.** Without a proof that its log matches, a replica compares every block. It forgot its base, so it treated each
block as one that it had missed.

**Fix.** The base keeps its seq, with epoch 0. If no peer supplies a block, the replica asks the source whether it has changed since
that seq, and otherwise keeps its own copy.

**Cost.** If that log had diverged after an [unnoticed rollback](known3_old_disk_votes.md), such a block keeps the content
of a write that the other replicas lost. This was only derived by reading, and is open as part of that bug.

**Test.** `ResyncDamageTest.S9ReplicaWithAnUnprovenLogKeepsTheLastIntactCopy`, and
`S9ReplicaWithAnUnprovenLogDoesNotKeepAnOutdatedCopy` for the opposite mistake.
