# A read-only raw publication reads a stale cache

Status: fixed

Found by a model that tested the fixes of the CSI driver. Release 0.4.0 does not have it.

**Symptom.** Two pods of one node use a raw volume, one of them with `readOnly`. That pod's buffered reads return a block's old content after the other pod has written and synced it.

**Cause.** The reader gets a [read-only loop device](read_only_block_publication_is_writable.md), which has its own page cache until its last close. In release 0.4.0 both pods had one device, which both could write.

**Fix.** `NodePublishVolume` refuses a read-only target of a raw volume beside a writable one, and the reverse, with `FAILED_PRECONDITION`. The kernel's mounts show the other targets, so the check
survives a restart of the driver.

No way to serve both was found. Any second device has a second cache, and the read-only flag of the first would apply to both pods. A second, unwritable node of the same device would share the cache,
but a node's mode does not bind root.

**Cost.** Pods that share a raw volume at the same time need the same `readOnly`. File systems are not affected.

**Test.** `test_raw_volume_has_no_read_only_target_beside_a_writable_one` in `tests/cluster/test_csi.py`.
