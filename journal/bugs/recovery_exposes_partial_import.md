# A recovery exposes a partial incremental import

Status: fixed

Found by a model that tested the fix of [recovery_exposes_partial_rollback](recovery_exposes_partial_rollback.md).

**Symptom.** A node stopped during an incremental import, and got the layout from after the import before it had replayed the rest. After a forced recovery from it,
clients read a mix of the import and its base. The manual promises the base.

**Cause.** An import starts as a rollback to its base, and its confirmation makes the new snapshot the target. The layout recorded only the end of that second rollback,
whose snapshot a replica with a partial import never has.

**Fix.** `RecordEndedOperation` also records the confirmation, as the end of the rollback to the base, and keeps both entries. `MergeSurvivorLayout` selects the last one whose snapshot the survivor has.
Inferring the base from the order of the snapshots was rejected: if the base was deleted, that would discard the survivor's writes since an older snapshot.

**Cost.** One more entry in the layout of such a volume. A survivor that has also missed a later rollback or import may lack every recorded snapshot. It then keeps its mixed blocks, and the plan says so.

**Tests.** `SurvivorLayoutTest.EndedImportIsUndoneOnlyIfTheSurvivorLacksItsSnapshot`. `tests/reproductions/snapshots/recovery_exposes_partial_import.py` must pass.
