# A store with snapshots aborts at the start of a resync

Status: fixed

Found by the simulator, in about one of 1,500 seeds with `--snapshots`. No release had it.

**Symptom.** A node aborts in `ReplicaRecord::GetEntryIndex`, called by the flusher's snapshot preserver.

**Cause.** A replica's uncommitted entries were spilled, then truncated, and a resync reset its log. Until the flusher reached those two records, its spill
still listed the entries. The reset had raised the stable seq above them, so the preserver took them for committed, and looked them up in the emptied log.

**Fix.** The preserver does nothing between a reset and the round that reaches it.

**Test.** `SnapshotTest.LogIsResetWhileItsTruncatedEntriesAreStillSpilled`.
