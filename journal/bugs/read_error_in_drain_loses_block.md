# A drain deletes the last intact copy of a briefly unreadable block

Status: fixed

Found by a model that tested the store.

**Symptom.** A block is damaged on two replicas. The third one's node is drained while reads of that block fail on its disk. The drain
finishes, and reads of the block fail even after the fault has ended.

**Cause.** A store reports a read error as damage. Every voter has answered and none has deferred the block, so
`BlockCopy::CopyDamagedBlocks` lets the learner store it as damaged. The controller then removes the intact copy.

**Failed attempt.** A voter reports the read error in `HashBlocksReply::has_read_error`, and the learner retried for 30 s. A longer fault
still lost the block.

**Fix.** `ConfirmDamage` has no timeout. A learner stores a block as damaged only if each voter has read it without an error and found it
damaged, in one and the same reply. Before, a successful read for that check followed by a failed read for the copy also counted as damage.
The change only makes a learner wait, so it cannot lose a write.

**Cost.** A permanent bad sector in a block with no readable copy stops the volume's moves and replacements. Its voters keep serving the other
blocks. `status` lists the resync, and the learner's log names the block. The operator gives the block up by overwriting or discarding it, or
with `force-recover` if a replica is missing. A voter of release 0.2 reports no read error.

**Test.** `ResyncDamageTest.S9DrainKeepsAnUnreadableLastCopyWithoutATimeout`, `S9DrainWaitsUntilTheLastIntactCopyIsReadable` and
`S9DrainKeepsALastCopyWithIntermittentReadErrors`.
