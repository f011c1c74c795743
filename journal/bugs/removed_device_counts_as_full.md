# A dead disk counted as a full one

Status: fixed

Found by a model that tested the store.

**Symptom.** A store whose block device had died stayed `up`, and retried its write for good. Its idle replicas counted as current, and nothing was rebuilt.

**Cause.** Linux sets the capacity of a dead disk to 0, and fails a write beyond the capacity with `ENOSPC`, which a store takes for a full file system. It was shown with a loop device, and not with a real disk.

**Fix.** After `ENOSPC`, a block device that is smaller than at its opening reports an I/O error, which fails the store.

**Test.** `test_device_without_capacity_fails_its_store`.
