# A restart loses the reserve of a merge

Status: open

Found by a model that tested snapshots and clones.

**Trigger.** A full overcommitted store, and a clean restart of its node.

**Symptom.** Take `monday` and `tuesday`, so that `monday` needs half of each extent of `tuesday`. Let another volume fill the stores.
Restart the nodes one at a time, and delete `tuesday`. Expected: the snapshots shrink from 127 to 83 MiB. Without the restart they start to
shrink within a second. Observed: they stay at 127 MiB, and nothing is logged.

**Cause.** A replica's two working extents are reserved only by `SnapshotReserve::Settle`, which first runs in its next flush round
(`src/store/snapshot_preserver.cc`). After a restart, another volume's waiting write takes them first. Each step of the merge then fails
with `kNoSpace` (`src/store/snapshot_merger.cc`).

**Related.** [merge_stalls_on_full_store](merge_stalls_on_full_store.md) loses the same reserve during a merge.
[restart_blocks_discard_after_snapshot](restart_blocks_discard_after_snapshot.md) is another state that recovery does not restore before
admission.

**Attempts.** None. An untried fix: reserve the working extents of every replica with deltas in the recovery, before any entry is admitted.

**Test.** `tests/reproductions/snapshots/restart_loses_merge_reserve.py` is expected to fail.
