# After a crash, a lost write of a checksum page makes blocks read as zeros

Status: open

Found by a model that tested the store.

**Symptom.** A node crashes between a compaction's writes of a home page and of its delta page, and its disk then drops the next write
of that home page. After a later restart, acknowledged blocks of that extent read as zeros from this replica, although the other two
are intact. `status` reports nothing, and `volume verify` reports differing blocks.

**Cause.** The crash leaves the home page one [version](../docs/disk-format.md#page-versions) ahead of its delta page.
`ChecksumTable::WriteHomePages` takes the next version from the delta page, so it writes newer checksums under the version that the
disk already has. `DecodeChecksums` accepts the outdated page, in which the blocks are holes. It is what remains of
[an earlier bug](bug-lost_checksum_write_reads_as_hole.md).

**Attempts.** None.

**Test.** `tests/reproductions/store/lost_home_page_write_after_crash.py`, which is expected to fail.
