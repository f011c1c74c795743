# A lost record passed for a fenced client

Status: fixed

**Found by** a model that tested the store.

**Symptom.** After a loss of etcd, the deletion of an attachment returned 204, and its client kept writing.

**Cause.** The catalog was confirmed while replicas had no record, and a missing record in a confirmed catalog counted as proof of a deletion.

**Fix.** `Catalog::GetVolume` reports a name as absent only if the catalog is confirmed and the name is not reserved. A confirmation reserves the name of every
volume without a record. A running store reports a restore that has lost one of its latest creations, and the leading controller reserves the names that its
surveys find.

The report takes about a second. So before the API confirms the deletion of an attachment or a grant of an absent volume, it also asks every store for a replica of that name.

**Cost.** A lookup of an absent name reads three more keys. Such a deletion surveys the stores and lists the catalog.

**What remains.** For any other request, a name counts as absent and free between etcd's return and the first report. A survey for each creation would bound the rate of creations by the slowest store. If a restore loses only creations, and their
nodes have restarted since, it does so until a controller's first survey or `catalog rebuild`.

**Test.** `LostRecordTest.NameIsNeitherAbsentNorFreeUntilTheRebuild`, `LostRecordTest.ControllerReservesANameThatNoReportConcerns` and
`RestorePointTest.EachNameLeadsToItsLatestVolumeOrIsRefused`. `LostRecordTest.StoresRefuteTheAbsenceOfAVolumeBeforeAnyReport` has the survey.
`LostRecordTest.NameIsNotFreeBeforeTheFirstReport` is expected to fail.
