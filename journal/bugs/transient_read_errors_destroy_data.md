# Brief read errors destroyed intact checksums

Status: fixed

**Found by** two models, which tested the store (`transient_read_errors_destroy_data`) and durability
(`failed_checksum_load_is_cached`).

**Symptom.** Each disk failed reads for a few seconds, one at a time, and kept every byte. An idle volume then read as EIO on all
three replicas, for good.

**Cause.** An unreadable checksum page was decoded from zeros, as "all lost". A load cached that result, and a compaction wrote it
over the intact page. Nothing queued a repair, so the damage added up across the nodes.

**Fix.**

- A failed load is not cached. Its request uses the checksums that memory has, and reports the other blocks as damaged.
- A compaction repeats the read, without end while the superblocks are unreadable too.
- A page that stays unreadable for 30 s on an otherwise readable disk is a bad sector, which only a write cures. It is replaced, and
  `LostChecksumReporter` queues all its blocks for repair at once. So does a load that finds a damaged sector.

Failing the store was rejected: it stays down until its node restarts, so errors on each disk in turn would stop every volume.

**Cost.** A compaction that waits holds the checkpoint log, so that store's writes may wait too. The other two replicas carry on.

**Tests.** `ReadErrorTest.FailedLoadOfChecksumsIsNeitherCachedNorWrittenBack`, `CompactionWaitsFor*` and
`BlocksOfALostDeltaPageAreReportedWithoutARead`.
