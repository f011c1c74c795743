# A recovery exposes a partial rollback

Status: fixed

Found by a model that tested the store.

**Symptom.** A node stopped during a rollback, and later became the survivor. Clients read a mix of the blocks from before and after the rollback.

**Cause.** The end of a rollback is only a change of the layout, and the survivor got the record's settings.

**Fix.** `MergeSurvivorLayout` keeps the rollback of the survivor's own layout, with its snapshot, and a controller finishes it. An incremental import is undone unless the survivor has its snapshot.
A recorded rollback whose snapshot the survivor lacks is canceled.

**Cost.** The volume is unavailable until the rollback ends. By reading, a survivor that has received a [later layout](later_layout_hides_partial_rollback.md) beside a second replica, and has replayed only a part of the rollback, is not recognized. The manual still advises to repeat the rollback then.

**Test.** `PartialRollbackIsRepeatedEvenIfItsSnapshotWasDeleted` in `tests/sim/scenarios/recovery_content_test.cc`.
