# After a takeover, read-only clients excluded no writer

Status: fixed

Found by a model that tested NBD.

**Symptom.** Between `takeover` and `handover end`, a writer attached beside a reader, which then read a mix of old and new blocks.

**Cause.** Every session at the destination stayed in standby, without a claim, until its first write.

**Fix.** Once the handover is complete, readers and plain clients attach at once, as ordinary clients. The first attempt did that
only for readers: a plain writer's first write still took the volume by force. For an incomplete handover, see
[the read-only migration](read_only_migration_second_vm.md).

**Test.** `test_reader_excludes_writers_after_a_takeover` in `test_read_only_sessions.py`.
