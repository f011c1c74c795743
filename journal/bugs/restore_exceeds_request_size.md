# A restore of the catalog exceeds etcd's request size

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** With 82 volumes of 256 snapshots each, `catalog restore` failed with `request is too large`, and `catalog rebuild` skipped every volume.

**Cause.** The restore and `BatchingStore` bounded a transaction by its keys only. Such a record has 26 KB, and etcd accepts 1.5 MiB.

**Fix.** Both stop at `kMaxTransactionBytes`. The simulator's etcd asserts the real limit, for every caller.

**Cost.** None.

**Test.** `BatchingStoreTest.LargeValuesAreSplitBelowTheRequestLimit` and `CatalogEpochTest.BackupOfLargeRecordsIsRestoredWithinTheRequestLimit`.
