# A resync that waits for several blocks names only the first

Status: fixed

Found by a model that tested the store.

**Symptom.** A drain [waits for unreadable last copies](read_error_in_drain_loses_block.md). `status` says that the log names the block,
and that a discard gives it up. After that discard the drain waits for the next block, which the log does not name.

**Cause.** `BlockCopy::CopyDamagedBlocks` logs only if `CopyProgress::unavailable_block` is empty. It is cleared only when the cursor
passes it, and the next failing block replaces it before that.

**Fix.** The resync logs each different reason once, until its cursor has passed the block.

**Test.** `ResyncDamageTest.S9WaitingResyncNamesEachBlockInTurn`. The finder's script passes too.
