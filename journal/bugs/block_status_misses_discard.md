# Block status reports a discarded range as data

Status: fixed

Found by a model that tested the store.

**Symptom.** With no fault, `BLOCK_STATUS` reports a range as data after its `TRIM` has completed, although the manual says that its
blocks are holes. On an idle store that lasts about 100 ms. Reads return zeros, and the NBD protocol permits the reply.

**Cause.** `BlockLister::AddWrittenBlocks` lists every block with a flushed checksum, even if the dirty map has a later zero entry.

**Fix.** It consults the dirty map first, as a read does. A resync and the scrub use the same list, and now get the answer that
they got after the flush.

**Test.** `BlockListerTest.DiscardedBlocksAreHolesBeforeTheFlush`. The finder's script passes too.
