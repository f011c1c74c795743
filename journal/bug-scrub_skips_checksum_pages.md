# The scrub misses damage in a cached checksum page

Status: open

Found by a model that tested the stores, the replicas and the writer under faults.

**Symptom.** One byte of a volume's checksum page is damaged on each running node in turn. Every scrub pass and `volume verify`
in between finds nothing. After a restart, the page's blocks fail with EIO for good, although their data is intact on three disks.

**Cause.** `ChecksumTable` reads a page once and keeps it, and the scrub verifies blocks against that copy. The page of an extent
that is not written is never written again.

**Fix.** None has been tried yet.

**Test.** `tests/reproductions/store/scrub_skips_checksum_pages.py`, which is expected to fail.
