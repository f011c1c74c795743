# A deleted volume came back after etcd had lost its tombstone

Status: partly fixed

**Found by** a model that read the code, and in a soak test with restores of etcd.

**Symptom.** `catalog rebuild` restored a volume that `delete --ignore-unreachable` had deleted while two of its nodes were down. After a restore of
etcd, a volume that was deleted since the backup is listed again.

**Cause.** The tombstone in etcd is the only record of a deletion.

**Fix.** The store that took part is a witness: it answers, and lacks a voter of the newest layout. `catalog rebuild` now skips such a volume as
`replica_deleted`, until the operator passes its id.

**What remains.**

- A deletion that reached no store left no trace outside etcd. After the loss, the disks are those of a volume that was never deleted, which must be restored.
- A restored record lists the volume again: as unavailable if its replicas are gone, and usable if two were down at the deletion. Missing replicas do not prove a deletion, because
  an old disk image lacks them too, so nothing is removed on that evidence.

A list of deleted volume ids on each store was considered, and not built. It cannot keep the volume from being used: while the one store that took part is down, etcd and the
other two are exactly as before the deletion, and that volume must serve. When the store returns, acting on its list would delete writes that were acknowledged since.
The list could only remove the record of a volume that has no replica left, which returns no data, and which `volume delete` removes.

Refusing a deletion that reaches no quorum would close those cases, but a volume whose nodes are gone for good could then never be deleted.
That refusal is the default, and `--ignore-unreachable` is the operator's statement that overrides it.

**Cost.** A volume with a replica on an old disk image from before its creation is also restored only by its id.

**Tests.** `CatalogRebuildTest.VolumeThatWasDeletedOnOneStoreIsRestoredOnlyByItsId`. `test_volume_deleted_without_any_store_stays_deleted_after_a_loss_of_etcd` is expected to fail.
