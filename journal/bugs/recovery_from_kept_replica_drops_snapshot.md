# A recovery from a kept replica deletes its snapshots

Status: fixed

Found by a model that tested the store.

**Symptom.** `force-recover --from` a kept replica deleted a snapshot that this replica had, and the plan did not mention it.

**Cause.** The survivor got the record's snapshot settings, under which its own markers counted as deleted.

**Fix.** `MergeSurvivorLayout` adopts the snapshots of a survivor from the other side of a fork, with their names. The volume also takes the survivor's size if that is larger.

**Cost.** A snapshot that both sides had, and that was deleted after the fork, returns. The plan names it.

**Test.** `OnlyAKeptReplicaBringsBackSnapshotsThatTheRecordLacks` in `tests/sim/scenarios/recovery_content_test.cc`.
