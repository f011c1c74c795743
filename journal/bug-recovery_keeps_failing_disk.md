# A forced recovery kept a failing disk instead of a replica that lacked one block

Status: partly fixed

Found by a model that tested [the previous fix](bug-recovery_keeps_deferred_copy.md), which caused it.

**Symptom.** Replica B has deferred one block that A cannot read, and C is lost. A's disk then fails 2,048 more blocks, which B has intact.
`force-recover` kept A, and reads of those blocks failed afterwards.

**Cause.** One deferred block outweighed any number of unreadable ones. The opposite order loses a block if A's errors are brief.
No order is right, because nothing shows whether a read error will last.

**Fix.** `CheckSurvivorIsLeastDamaged` refuses if the counts disagree, and states them. The operator waits for the disk, or stops one node.

**Cost.** One more step for the operator. The stopped node cannot take a new replica until the recovery is done.

**Test.** `ResyncDamageTest.S9ForcedRecoveryRefusesToRankTwoUnreadableBlocksAndADeferredOne`. It expected A to survive without a refusal,
and still checks A's block after B's node has stopped.
The finder's script is refused too, and its blocks are readable after A's node has stopped.

**Still open.** The counts are in memory, and cover only blocks that were read. After a restart of A's node, A reports one damaged block,
so the command keeps A without a refusal, and states a loss of one block. `tests/reproductions/history/recovery_keeps_failing_disk.py`
is expected to fail. With four nodes, stopping one as the refusal advises also leaves too few for the new replicas.
