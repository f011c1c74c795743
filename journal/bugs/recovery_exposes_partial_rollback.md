# A recovery exposes a partial rollback

Status: fixed

Found by a model that tested the store.

**Symptom.** A node stopped during a rollback, and later became the survivor. Clients read a mix of the blocks from before and after the rollback.

**Cause.** The end of a rollback is only a change of the layout, and the survivor got the record's settings.

**Fix.** `MergeSurvivorLayout` keeps the rollback of the survivor's own layout, with its snapshot, and a controller finishes it. An incremental import is undone unless the survivor has its snapshot.
A recorded rollback whose snapshot the survivor lacks is canceled.

A replica may get a [later layout](later_layout_hides_partial_rollback.md) before the rollback's writes. From format version 5 on, the layout therefore keeps the last rollback as an `EndedOperation`, with the
generation and the highest seq at its end. A survivor whose log reaches neither repeats it. A record in the replica was rejected: one that was down throughout never has the rollback's layout, and can still replay a part.

**Cost.** The volume is unavailable until the rollback ends. A survivor with a later layout that lacks the rollback's snapshot keeps its mixed blocks, and the plan says so. An import [records its base too](recovery_exposes_partial_import.md).

**Tests.** `RollbackTest.P9SurvivorWithALaterLayoutRepeatsTheRollback`, and `PartialRollbackIsRepeatedEvenIfItsSnapshotWasDeleted` in `tests/sim/scenarios/recovery_content_test.cc`.
