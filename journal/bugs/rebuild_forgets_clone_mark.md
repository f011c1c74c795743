# A snapshot with a clone was deleted after a rebuild and a recovery

Status: fixed

**Found by** a model that tested the store.

**Symptom.** The parent's record came from a replica that had missed the cloning. The snapshot's deletion succeeded, and the clone's reads waited for good.

**Cause.** A deletion searched for clones only if `cloned_snapshot_ids` listed the snapshot, and only a quorum has that list for certain.

**Fix.** After a forced recovery, and without a quorum, every snapshot counts as possibly cloned.

**Cost.** Each deletion of a snapshot of a recovered volume lists the catalog and asks every store.

**Test.** `LostRecordTest.RecoveredParentWithoutItsMarkKeepsAClonedSnapshot`.
