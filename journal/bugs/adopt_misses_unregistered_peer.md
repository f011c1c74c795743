# `node adopt` counts a disk as fenced while a peer that etcd has lost is down

Status: fixed

Found by a model that tested the fix of [an earlier bug](adopt_skips_unrecorded_volume.md).

**Symptom.** etcd is restored from a backup that is older than a volume and than one of its nodes. While the volume's nodes are down, an
outdated copy of one's disk is adopted without `--force`. The added node, which lags, returns. After `catalog rebuild
--ignore-absent-stores`, the two form a quorum, and a read returns an overwritten value.

**Cause.** `MayMissVolume` counts only registered nodes as silent peers. It finds one, so the claim is fenced although no epoch was
committed, and the disk does not start as unverified.

**Fix.** The claim records the sum of the ids of the replicas that were fenced. The node compares it with its disk's, and starts as unverified
if they differ. That replaces the count of silent nodes, which could not cover nodes that etcd does not list.

**Cost.** A fenced disk also starts as unverified if it holds a former replica, or lacks one that was added since it was copied.

**Test.** `test_adoption_after_added_node.py`.
