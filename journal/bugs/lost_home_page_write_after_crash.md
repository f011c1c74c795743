# After a crash, a lost write of a checksum page makes blocks read as zeros

Status: fixed

Found by a model that tested the store.

**Symptom.** A node crashes between a compaction's writes of a home page and of its delta page, and its disk then drops the next write
of that home page. After a later restart, acknowledged blocks of that extent read as zeros from this replica, although the other two
are intact. `status` reports nothing, and `volume verify` reports differing blocks.

**Cause.** The crash leaves the home page one [version](../../docs/disk-format.md#page-versions) ahead of its delta page.
`ChecksumTable::WriteHomePages` takes the next version from the delta page, so it writes newer checksums under the version that the
disk already has. `DecodeChecksums` accepts the outdated page, in which the blocks are holes. It is what remains of
[an earlier bug](lost_checksum_write_reads_as_hole.md).

**Fix.** A compaction reads each home page before it writes it, and selects a version under which every old sector is invalid. It has
seven increments to choose from, so repeated crashes do not exhaust them. This also covers a damaged delta sector, which resets the
versions of its home pages to 0. A lost write can still go undetected if that read fails too, or after several torn writes in a row.

**Cost.** One read of 4 KiB for each home page that a compaction writes. A page that the disk reverts later is detected if it is fewer
than 192 versions behind, in place of 255.

**Tests.** `InterruptedCompactionTest` and `ChecksumTableTest.LostHomePageWriteIsDetectedAfterADamagedDeltaSector`.
