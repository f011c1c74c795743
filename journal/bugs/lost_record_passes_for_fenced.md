# A lost record passed for a fenced client

Status: fixed

**Found by** a model that tested the store.

**Symptom.** After a loss of etcd, the deletion of an attachment returned 204, and its client kept writing.

**Cause.** The catalog was confirmed while replicas had no record, and a missing record in a confirmed catalog counted as proof of a deletion.

**Fix.** `Catalog::GetVolume` reports a name as absent only if the catalog is confirmed and the name is not reserved. A confirmation reserves the name of every
volume without a record. A running store reports a restore that has lost one of its latest creations, and the leading controller reserves the names that its
surveys find.

**Cost.** A lookup of an absent name reads three more keys.

**What remains.** A name counts as absent between etcd's return and the first report, which takes about a second. If a restore loses only creations, and their
nodes have restarted since, it does so until a controller's first survey or `catalog rebuild`.

**Test.** `LostRecordTest.NameIsNeitherAbsentNorFreeUntilTheRebuild`, `LostRecordTest.ControllerReservesANameThatNoReportConcerns` and
`RestorePointTest.EachNameLeadsToItsLatestVolumeOrIsRefused`.
