# A merge keeps a damaged block in place of its repair

Status: fixed

Found by a model that read the code.

**Symptom.** A preserved block is repaired, and its snapshot is deleted. The older snapshot has the damaged block again, until the next read or scrub repairs it.

**Cause.** A repair appends an entry to the index. The merge recognized a replaced entry only by its page. With both entries in one page, it moved the one in the lower extent and skipped the other.

**Fix.** Only the last entry of a block in its page moves.

**Cost.** None.

**Test.** `SnapshotTest.MergeKeepsTheRepairOfABlockInTheSameIndexPage`.
