# A restore of the catalog undid renames

Status: fixed

**Found by** a model that tested the store.

**Symptom.** Two volumes exchanged their names after a backup. After `catalog restore`, each name served the other volume, with health `ok`.

**Cause.** `FetchNewerRecord` kept the record's name if any record held the replicas' name, even an outdated one, and then wrote the old name to the replicas.

**Fix.** `AdoptNewerLayout` follows the chain of holders and repeats their lost renames first. A cycle is one transaction. If the holder is current, the
outdated record is dropped, and `catalog rebuild` reports `name_conflict`. See [names and ids](../names-and-ids.md).

**Cost.** A volume with a dropped record is not repaired until an operator resolves the conflict.

**Test.** `RestorePointTest.EachNameLeadsToItsLatestVolumeOrIsRefused` and `LostRecordTest.RenamedVolumeWhoseNameIsTakenDoesNotGetItsOldNameBack`.
