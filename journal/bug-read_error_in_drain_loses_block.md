# A drain deletes the last intact copy of a briefly unreadable block

Status: partly fixed

Found by a model that tested the store.

**Symptom.** A block is damaged on two replicas. The third one's node is drained while reads of that block fail on its disk. The drain
finishes, and reads of the block fail even after the fault has ended.

**Cause.** A store reports a read error as damage. Every voter has answered and none has deferred the block, so
`BlockCopy::CopyDamagedBlocks` lets the learner store it as damaged. The controller then removes the intact copy.

**Attempts.** Fixed for faults shorter than 30 s.
A voter reports the read error in `HashBlocksReply::has_read_error`. The learner then retries for 30 s, as it does after a
[read error on its own device](bug-resync_discards_unreadable_last_copy.md).

**Cost.** A bad sector in a block with no intact copy delays a move by 30 s for each batch that has one. A read error of a single block
that lasts longer still counts as damage, and the block is then lost: otherwise a bad sector would block the replacement for good.

**Test.** `ResyncDamageTest.S9DrainWaitsUntilTheLastIntactCopyIsReadable` covers a short fault.
`tests/reproductions/history/read_error_in_drain_loses_block.py` has a longer one, and is expected to fail.
