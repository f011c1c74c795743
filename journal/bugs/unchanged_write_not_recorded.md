# A resumed source did not fence a destination that had written unchanged data

Status: fixed

Found by reading, and shown by a model that tested the store.

**Symptom.** An NBD destination rewrote the first 64 KiB of a small volume with their present content, and the write was acknowledged.
The source was resumed, overwrote those bytes and exited. The outdated destination then got the volume and wrote it.

**Cause.** Such a write [completed as a read](nvram_write_blocks_migration.md), so the record did not show that the destination had run.

**Fix.** The standby records it like a [waiting write](known2_resumed_source_and_destination_write.md), and completes it once the record
has `idle_seq`. It still does not wait for the source, but the source's next write fences the destination. Where a first write
need not wait, it takes the volume as any other does.

**Cost.** One more attach precedes the reply. Until the source exits, `status` lists the destination as waiting for it.

**Test.** `test_source_write_after_an_unchanged_write_fences_the_destination` in `tests/cluster/test_blocked_destination_resume.py`.
