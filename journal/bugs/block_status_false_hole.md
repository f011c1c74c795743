# Block status reported acknowledged data as a hole

Status: fixed

**Found by** a model that tested the store (`block_status_false_hole`).

**Symptom.** With several `NBD_CMD_BLOCK_STATUS` requests in flight beside overwrites, and no fault, a written block was
reported as a hole of zeros. A mirror that trusts the reply stores zeros.

**Cause.** The lister first collected the unflushed entries up to the commit seq at its start, in steps, and then added the
blocks of the block region. It assumed that an entry flushed between two steps was in the block region. But the flusher
skips a write that has a newer stable version, and that version could be above the lister's bound. The scrub and a full
resync use the same list.

**Fix.** For each extent, the lister reads the checksums and the dirty map in one step, as a read does. It no longer walks the log.
Following the growing commit seq instead might never end under load.

**Test.** `BlockListerTest.BlockThatIsRewrittenDuringAListingIsNotAHole`.
