# A deletion cannot complete on a full btrfs

Status: partly fixed

Found by a model that tested the store.

**Symptom.** On a full btrfs, `volume delete` frees nothing. The command exits 1, and the file systems stay
full.

**Cause.** The discard waits until the deletion is durable in the journal. On a copy-on-write file system,
that overwrite needs space.

**Fix.** A node sets `FS_NOCOW_FL` on a store file that it creates, so journal writes need no space.

**What remains.** The flag cannot be set on a file that has data, so files of earlier releases are still affected. So is a file
with a snapshot. No fix has been tried for those. A node would have to copy the store to a new file, which needs as much free space again,
or keep a reserve that it releases for a deletion.

**Cost.** btrfs neither checksums nor compresses such a file. The store has its own checksums.

**Tests.** `test_full_btrfs.py`. For what remains, `tests/reproductions/store/delete_on_full_btrfs.py`, which is expected to fail.
