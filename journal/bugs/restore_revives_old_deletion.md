# A restore revived a deletion that the stores had forgotten

Status: fixed

**Found by** a model that tested the store.

**Symptom.** After 2,400 later deletions, a restored record without replicas took a live volume's name, and `status` advised a forced recovery.

**Cause.** The confirmation repeated a deletion only with a tombstone, and a store keeps 2,000.

**Fix.** If every store answers, none has a replica, and the stores of a quorum of the members are among them, the confirmation drops the record and reports it.
It writes no tombstone, so a replica that appears later is kept.

If stores are gone, it drops the record when one member's store answers without the replica, no store has one, and another volume's replicas have the name.

**Cost.** None.

**What remains.** If stores are gone, a record whose name was not reused stays, because those stores may have its last replicas. So does one of which all three stores are gone. It serves nothing, and `status` reports it as unavailable.

**Test.** `LostRecordTest.DeletionThatNoStoreRemembersIsRepeated` and `LostRecordTest.DeletedVolumeYieldsItsNameAlthoughTwoOfItsStoresAreGone`.
