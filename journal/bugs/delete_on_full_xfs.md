# A deletion frees nothing on a full XFS

Status: open

Found by a model that tested the store.

**Symptom.** A store file's XFS becomes full under scattered writes. `volume delete` exits 0, but the file system stays full, and the
store's writes keep waiting, also after a restart. No data is lost.

**Cause.** XFS fails a hole punch with `ENOSPC` below four free blocks, as `fallocate --punch-hole` then shows. The file systems had
four free blocks before the deletion and none after it. Probably the growth of the file's extent tree had drawn on XFS's reserve pool,
which the first punch refills. `StoreDevice::Discard` ignores the error, so `ExtentReclaimer::DiscardReplica` reports the deletion as done.

**Attempts.** None. A node could keep a small file beside the store, and remove it when a punch fails.

**Test.** `tests/reproductions/store/delete_on_full_xfs.py` is expected to fail.
