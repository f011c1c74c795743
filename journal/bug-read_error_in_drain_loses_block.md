# A drain deletes the last intact copy of a briefly unreadable block

Status: open

Found by a model that tested the store.

**Symptom.** A block is damaged on two replicas. The third one's node is drained while reads of that block fail on its disk. The drain
finishes, and reads of the block fail even after the fault has ended.

**Cause.** A store reports a read error as damage. Every voter has answered and none has deferred the block, so
`BlockCopy::CopyDamagedBlocks` lets the learner store it as damaged. The controller then removes the intact copy.

**Attempts.** None.

**Test.** `tests/reproductions/history/read_error_in_drain_loses_block.py`, which is expected to fail.
