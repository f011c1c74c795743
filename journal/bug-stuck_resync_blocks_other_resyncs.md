# A resync that waits for space blocks the store's others

Status: open

Found by a model that tested repair and recovery.

**Symptom.** A resync that waits for space blocks its store's other resyncs. A volume that needs no space
stays at 0%, and hangs when another node stops.

**Cause.** Each batch keeps its share of the store's 32 MiB resync limit while it waits for an extent, and one
resync can hold all of it.

**Fix.** No fix has been tried yet. One option: fail such a batch, and retry it later.

**Test.** `tests/reproductions/leads/stuck_resync_blocks_other_resyncs.py`, which is expected to fail.
