# A merge stalls on a full store

Status: open

Found by a model that tested snapshots and clones.

**Trigger.** Plain use of a full overcommitted store, on which a write is waiting.

**Symptom.** Take `monday` and `tuesday`, so that `monday` needs two thirds of each extent of `tuesday`. Let another volume fill the stores,
and delete `tuesday`. Expected: the merge completes, and the snapshots shrink from 42 to 31 extents. Observed: it stops after a few steps on
at least one store, and does not continue. Nothing is logged.

**Cause.** A step takes one of the two working extents, and frees a source extent only after its checkpoint. That extent returns to the
shared pool and wakes the waiting write, which takes it before the next `Settle` (`src/store/snapshot_preserver.cc`,
`src/store/snapshot_reserve.cc`). With both gone, `src/store/snapshot_merger.cc` fails each step.

**Related.** [restart_loses_merge_reserve](restart_loses_merge_reserve.md).

**Attempts.** None. An untried fix: return a merge's freed extents to its reserve before admission can see them, as `ReturnToSpillReserve`
does for spills.

**Test.** `tests/reproductions/snapshots/merge_stalls_on_full_store.py` is expected to fail.
