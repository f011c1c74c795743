# `node adopt` does not fence a volume that has no record

Status: open

Found by a model that tested the operator's tools.

**Symptom.** etcd is restored from a backup that is older than a volume. Before `catalog rebuild`, a copy of a dead node's disk
is adopted without `--force`. If the other holder of a write then stops, the copy forms a quorum with the lagging replica, and
a read returns old data.

**Cause.** `FenceOldHolder` fences only the volumes whose record lists the store. The claim counts as fenced all the same, so
`MayBeCopy` does not mark the disk as unverified.

**Fix.** No fix has been tried yet. One option: refuse, as `safe-to-stop` does, while an unrecorded layout lists the store.

**Test.** `test_adoption_without_record.py` in `tests/cluster`, which is expected to fail.
