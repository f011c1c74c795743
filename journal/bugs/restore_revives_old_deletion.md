# A restore revived a deletion that the stores had forgotten

Status: fixed

**Found by** a model that tested the store.

**Symptom.** After 2,400 later deletions, a restored record without replicas took a live volume's name, and `status` advised a forced recovery.

**Cause.** The confirmation repeated a deletion only with a tombstone, and a store keeps 2,000.

**Fix.** If every store answers, none has a replica, and the stores of a quorum of the members are among them, the confirmation drops the record and reports it.
It writes no tombstone, so a replica that appears later is kept.

**Cost.** None.

**What remains.** The record stays if a store is absent, or if two of its members' stores have been removed since the backup.

**Test.** `LostRecordTest.DeletionThatNoStoreRemembersIsRepeated`.
