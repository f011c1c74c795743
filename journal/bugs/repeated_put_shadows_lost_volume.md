# A repeated creation took the name of a volume without a record

Status: fixed

**Found by** a model that tested the store.

**Symptom.** After a loss of etcd, a repeated PUT returned a new, empty volume, and the restore then skipped the real one.

**Cause.** A creation took a missing record for a free name.

**Fix.** That of [the lost record](lost_record_passes_for_fenced.md), whose limits apply too. Creations and renames use the same lookup.

**Cost.** No volume can be created while the catalog is unconfirmed.

**Test.** `LostRecordTest.NameIsNeitherAbsentNorFreeUntilTheRebuild` and `RestorePointTest.EachNameLeadsToItsLatestVolumeOrIsRefused`.
