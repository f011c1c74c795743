# Two brief read errors of an index erase a snapshot

Status: fixed

Found by a model that tested the store.

**Symptom.** A page of a snapshot's index fails for 0.5 s, twice, more than 30 s apart. The replica frees the snapshot's blocks. If that happens on each replica, the snapshot is lost.

**Cause.** The 30 s timeout ran from the first error since the node's start, because a successful read did not reset it. At its end, or at one page with a wrong checksum, the store dropped the
whole delta without knowing whether a peer had a copy.

**Fix.** A successful read of the failed pages clears the fault. A page that is damaged, or stays unreadable for 30 s, fails only the reads that need it, and the snapshot counts as damaged.
The replica drops the delta only after one peer has returned every block of it intact, and then imports it.

An index that fails its checksum at a load is still dropped at once. It has one checksum on disk, so none of its entries can be trusted.

**Cost.** The repair of an index transfers the delta twice.

**Tests.** `SnapshotTest.ReadErrorsOfAnIndexNeverDropItsSnapshot` and `DamagedPageOfALoadedIndexLeavesTheOtherPagesReadable`.
