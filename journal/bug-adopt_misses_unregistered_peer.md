# `node adopt` counts a disk as fenced while a peer that etcd has lost is down

Status: open

Found by a model that tested the fix of [an earlier bug](bug-adopt_skips_unrecorded_volume.md).

**Symptom.** etcd is restored from a backup that is older than a volume and than one of its nodes. While the volume's nodes are down, an
outdated copy of one's disk is adopted without `--force`. The added node, which lags, returns. After `catalog rebuild
--ignore-absent-stores`, the two form a quorum, and a read returns an overwritten value.

**Cause.** `MayMissVolume` counts only registered nodes as silent peers. It finds one, so the claim is fenced although no epoch was
committed, and the disk does not start as unverified.

**Test.** `test_adoption_after_added_node.py` is expected to fail with its trigger.
