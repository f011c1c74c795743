# A resumed compaction loses the checksums of 32 extents at the next restart

Status: fixed

Found by a model that tested the versions of the checksum pages.

**Symptom.** A node is killed during a compaction, starts, and restarts once more before its next compaction. Up to 127 MiB of long
flushed blocks, of any volumes, then count as damaged on it. If that happens on all three nodes, their reads fail with EIO for good.
Release 0.2 is not affected.

**Cause.** `StoreCore::MapExtent` makes a group dirty without an update in the checkpoint log, and none follows if the write is discarded
in the same flush round. `ChecksumTable::ListVersions` gives every dirty group a new version in the snapshot. After the crash that group
is not dirty, so the resumed compaction skips its delta page and writes the root. The next start takes the intact page for one that has
missed a write.

**Fix.** Recovery marks each group dirty whose version in a later snapshot exceeds that in the root's snapshot. The resumed compaction
therefore writes every delta page to which its snapshot gives a new version. The format is unchanged.

**Cost.** A resumed compaction may also rewrite the delta pages of the compaction before it.

**Tests.** `ResumedCompactionTest`, the randomized `CompactionCrashTest`, and `test_data_survives_two_restarts` in
`test_resumed_compaction.py`.
