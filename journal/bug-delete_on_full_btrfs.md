# A deletion cannot complete on a full btrfs

Status: open

Found by a model that tested the store.

**Symptom.** On a full btrfs, `volume delete` frees nothing. The command exits 1, and the file systems stay
full.

**Cause.** The discard waits until the deletion is durable in the journal. On a copy-on-write file system,
that overwrite needs space.

**Fix.** No fix has been tried yet. One option: set `FS_NOCOW_FL` on a new store file.

**Test.** `tests/reproductions/store/delete_on_full_btrfs.py`, which is expected to fail. The result depends
on timing, so a pass does not fail the suite.
