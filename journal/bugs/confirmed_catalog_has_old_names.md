# A confirmed catalog had outdated names

Status: fixed

**Found by** a model that tested the store.

**Symptom.** After `catalog restore` had confirmed the catalog, a reused name served its former volume until a controller rewrote the record.

**Cause.** The confirmation rewrote only records whose members had been replaced. A restore of etcd's own snapshot that undid only a rename was not noticed at
all.

**Fix.** The confirmation and the rebuild rewrite every record that a replica is ahead of. A rename opens a catalog epoch in its own transaction. A gateway
refuses a new client whose replicas report another name.

**Cost.** A confirmation reads one layout and writes one record for each changed volume. A rename costs every store one header write. After a restore that
undoes a rename, attaches wait until every store has answered.

**Test.** `RestorePointTest.EachNameLeadsToItsLatestVolumeOrIsRefused`.
