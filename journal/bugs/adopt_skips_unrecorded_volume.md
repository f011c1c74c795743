# `node adopt` does not fence a volume that has no record

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** etcd is restored from a backup that is older than a volume. Before `catalog rebuild`, a copy of a dead node's disk
is adopted without `--force`. If the other holder of a write then stops, the copy forms a quorum with the lagging replica, and
a read returns old data.

**Cause.** `FenceOldHolder` fences only the volumes whose record lists the store. The claim counts as fenced all the same, so
`MayBeCopy` does not mark the disk as unverified.

**Fix.** Without `--force`, `adopt` refuses while a layout without a current record lists the store, or a volume on it is being created or
deleted. Nodes that do not answer may hide such a volume, so the disk [checks the fence](adopt_misses_unregistered_peer.md) too. `cluster reissue` had the same
omission, and refuses too.

**Cost.** The operator must run `catalog rebuild` first.

**Tests.** `DiskCopyTest.R17AdoptionDoesNotSkipAVolumeWithoutARecord`, `test_adoption_without_record.py` and
`test_reissue_waits_for_the_records_that_etcd_has_lost`.
