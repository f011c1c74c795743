# Block status reports a discarded range as data

Status: open

Found by a model that tested the store.

**Symptom.** With no fault, `BLOCK_STATUS` reports a range as data after its `TRIM` has completed, although the manual says that its
blocks are holes. On an idle store that lasts about 100 ms. Reads return zeros, and the NBD protocol permits the reply.

**Cause.** `BlockLister::AddWrittenBlocks` lists every block with a flushed checksum, even if the dirty map has a later zero entry.

**Attempts.** None. A resync lists its own blocks with the same function.

**Test.** `tests/reproductions/store/block_status_misses_discard.py` is expected to fail.
