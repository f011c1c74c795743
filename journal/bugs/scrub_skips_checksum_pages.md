# The scrub misses damage in a cached checksum page

Status: fixed

Found by a model that tested the stores, the replicas and the writer under faults.

**Symptom.** One byte of a volume's checksum page is damaged on each running node in turn. Every scrub pass and `volume verify`
in between finds nothing. After a restart, the page's blocks fail with EIO for good, although their data is intact on three disks.

**Cause.** `ChecksumTable` reads a page once and keeps it, and the scrub verifies blocks against that copy. The page of an extent
that is not written is never written again.

**Fix.** The scrub reads both pages of each extent again. If they are damaged, outdated or unreadable, the next flush round repeats the
extent's checksums from memory in its checkpoint, and a later compaction writes the pages. Marking the page for the next compaction alone
would not do, because an idle store has none. `volume verify` still checks blocks only.

**Cost.** Two reads of 4 KiB per extent and pass.

**Tests.** `CachedPageTest` and `test_checksum_pages.py`.
