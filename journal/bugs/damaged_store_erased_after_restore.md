# After a restore of etcd, a damaged store was formatted although a volume needed it

Status: fixed

A model that tested backups found it. The snapshot lacked a later volume, which had no quorum without the store.

**Cause.** The store's progress record was taken as proof that etcd lists every volume.

**Fix.** The node asks every other store, and keeps the disk while a replica has no record or a newer layout than its record.
It tolerates one silent store, because a volume has two other replicas and either reveals it.

**Cost.** While two other stores are down, a damaged store is not formatted by itself.

**Tests.** `DamagedStoreTest.IsKeptWhileAVolumeHasNoRecord` and `IsKeptWhileTwoStoresAreSilent`.
