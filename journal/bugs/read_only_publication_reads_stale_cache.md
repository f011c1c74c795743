# A read-only raw publication reads a stale cache

Status: open

Found by a model that tested the fixes of the CSI driver. Release 0.4.0 does not have it.

**Symptom.** Two pods of one node use a raw volume, one of them with `readOnly`. That pod's buffered reads return a block's old content after the other pod has written and synced it.

**Cause.** The reader gets a [read-only loop device](read_only_block_publication_is_writable.md), which has its own page cache until its last close. In release 0.4.0 both pods had one device, which both could write.

**What is left to try.** Any second device has a second cache, and the read-only flag of the first would apply to both pods. The driver could refuse the combination. Reads with `O_DIRECT` bypass the cache.

**Test.** `test_read_only_publication_reads_the_writes_of_another_pod` in `tests/cluster/test_csi.py` is an expected failure.
