# A forced recovery kept a failing disk instead of a replica that lacked one block

Status: fixed

Found by a model that tested [the previous fix](recovery_keeps_deferred_copy.md), which caused it.

**Symptom.** Replica B has deferred one block that A cannot read, and C is lost. A's disk then fails 2,048 more blocks, which B has intact.
`force-recover` kept A, and reads of those blocks failed afterwards.

**Cause.** One deferred block outweighed any number of unreadable ones. The opposite order loses a block if A's errors are brief.
No order is right, because nothing shows whether a read error will last.

**Failed attempt.** `CheckSurvivorIsLeastDamaged` refused if the counts disagreed. The counts are in memory, and cover only blocks that were read.
After a restart of A's node, A reported one damaged block, so the command kept A and stated a loss of one block.

**Fix.** If a second member could be the survivor, the command reads every allocated block of both (`ScanForExclusiveDamage`), and then plans with
the new counts. It refuses if the survivor still lacks a block that the other has after 5 s, in which it could repair it. The operator waits for
the disk, or stops one node. A member that is behind counts too if a writer could bring it up to date, because a client's writes make the logs differ.

**Cost.** Such a recovery reads both replicas twice: for the plan, and after the confirmation. A refusal is one more step for the operator.
The stopped node cannot take a new replica until the recovery is done, so with four nodes its disk must be replaced instead.
A suspect replica serves no reads, so it is not compared.

**Tests.** `ResyncDamageTest.S9ForcedRecoveryFindsAnUnreadableBlockThatNoStoreHasReported`, `S9ForcedRecoveryReadsBothReplicasBeforeItChooses`,
`S9ForcedRecoveryRefusesAFailingDiskBesideAPeerThatCanCatchUp` and `S9ForcedRecoveryRefusesToRankTwoUnreadableBlocksAndADeferredOne`.
The last expected A to survive without a refusal, and still checks A's block after B's node has stopped.
The finder's script is refused too, also after the restart.
