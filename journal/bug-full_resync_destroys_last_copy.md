# A resync without a record of changes destroys the last intact copy of a block

Status: open

Found by a model that read the [fix for unproven logs](bug-unproven_resync_destroys_last_copy.md), and shown by one that tested it.

**Symptom.** A node is down while scattered discards overflow its peers' records of changes. A block that it has intact, and that nobody
has written since, is damaged on both peers. When it returns, it stores the block as damaged, and reads fail for good.
Its log may be proven or not. In 1 of 12 runs it also happened without an overflow, probably because a record is a superset of the changes.

**Cause.** Without a record, `BlockCopy` compares hashes, and a block that is damaged on the source counts as differing.
`CopyDamagedBlocks` keeps the own copy only if the log is unproven and the source's list is incremental.

**Fix.** None has been tried yet. The replica could send its copy to the source, which would compare it with the salted hash that it
has stored for the damaged block. That needs a new message. Keeping the copy unchecked could serve an outdated block, and
[never accepting damage](resync-from-damaged-source.md) would not make the copy readable.

**Test.** `tests/reproductions/history/full_resync_destroys_last_copy.py`, which is expected to fail.
