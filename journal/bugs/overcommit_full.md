# A discard cannot free a full overcommitted store

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** `fstrim` cannot free a full overcommitted store. The discard waits for as long as the write
before it.

**Cause.** A volume's entries are applied in order, so the discard is queued behind the write that waits for
an extent.

**Failed attempt** (b0138e0, reverted). If an entry had waited 500 ms for an extent and a quorum lacked it, the writer started a new epoch
that omitted the waiting writes and numbered the independent discards first. That freed stores of equal size. With unequal ones, the epoch could
inherit a waiting write and never start, which [blocked reads too](discard_on_full_store_blocks_reads.md).
A reserve of extents was rejected, because any number of writes may precede the discard.

**Fix.** A write [gets its seq only when a quorum has its extents](../full-store-discards.md), and discards pass it until then.

**Test.** `tests/reproductions/store/overcommit_full.py` and `FullStoreDiscardTest`.
