# A resync that waits for several blocks names only the first

Status: open

Found by a model that tested the store.

**Symptom.** A drain [waits for unreadable last copies](bug-read_error_in_drain_loses_block.md). `status` says that the log names the block,
and that a discard gives it up. After that discard the drain waits for the next block, which the log does not name.

**Cause.** `BlockCopy::CopyDamagedBlocks` logs only if `CopyProgress::unavailable_block` is empty. It is cleared only when the cursor
passes it, and the next failing block replaces it before that.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/history/resync_logs_only_first_block.py` is expected to fail.
