# A later layout hides a partial rollback from a recovery

Status: fixed

Found by a model that tested the fix of [the partial rollback](recovery_exposes_partial_rollback.md). Release 0.4.0 has the bug too.

**Symptom.** A node stopped during a rollback or an incremental import, and the other two disks were lost after its end. If the node ran for 15 s before `force-recover`,
the volume had blocks from before and after the operation, and the plan did not say so. The first fix's reproduction passed because it recovered at once.

**Cause.** The controller sent the record's layout to the returning replica, although no peer could send it the missing writes. That erased the only record of the unfinished rollback.

**Fix.** Without a quorum, `SelectLayoutRecipients` omits a member whose own layout has a confirmed rollback that the record lacks. The controller and the commands that wait for a current record use it.

**Cost.** Such a member learns of other changes, such as a revoked grant, only once a second member answers. A replica that gets the layout beside a second one,
which is lost before the replay ends, is recognized by [the rollback's end in that layout](recovery_exposes_partial_rollback.md).

**Test.** `test_replica_without_a_quorum_keeps_the_layout_of_its_partial_import` in `tests/cluster/test_snapshot_recovery.py`.

**A lead, by reading.** `ConfirmLayout`, a manual move, a deletion and the creation of a snapshot send layouts without `SelectLayoutRecipients`. It was not checked whether they do so without a quorum.
