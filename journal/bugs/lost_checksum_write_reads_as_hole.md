# A lost write of a checksum page made written blocks read as zeros

Status: fixed

**Found by** a model that read the store's code.

**Symptom.** If a disk dropped the write of a home page or a delta page, blocks that had been holes before read as zeros, and discarded
blocks returned their old data. Nothing was reported, and the scrub skipped the false holes.

**Cause.** A sector's CRC32C covered its content and its location, so an earlier version of the same sector was valid.

**Fix.** From format version 3 on, each page has a [version](../../docs/disk-format.md#page-versions). The mirrored snapshot has those of the
delta pages, and a delta page those of its home pages. An outdated sector counts as damaged, and its blocks are repaired from peers.

A snapshot lists the versions that its own compaction will write, so they hold as soon as the root moves to it and need no further record.
Reading each page back after its write was rejected, because it misses a page that is reverted later.

A crash may leave a home page ahead of its delta page, which caused [another bug](lost_home_page_write_after_crash.md).

**Cost.** A delta sector holds 81 entries in place of 83. A snapshot grows by 8 bytes per 127 MiB.

**Tests.** `LostWriteTest`.
