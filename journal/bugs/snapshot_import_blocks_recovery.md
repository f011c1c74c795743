# A replica that imports snapshots cannot be the survivor

Status: fixed

Found by a model that tested the store.

**Symptom.** Two disks were lost while the third replica, which had every write, copied snapshots. `force-recover` found no complete copy.

**Cause.** The plan and the replica refused every resyncing replica, in any phase.

**Fix.** A replica reports whether its blocks are those of its log, and its committed position. It competes with that position, and loses a tie against a complete copy.
The recovery makes it abandon the resync, and creates the new replicas only after that. Such a replica is also kept if the plan did not list it, and is deleted for space only if its log is no higher than the survivor's.

**Cost.** One more journal record in a resync of a volume with snapshots. The snapshots that the replica had not copied are lost, and the plan names them.

**Test.** `ReplicaThatImportsSnapshotsSurvivesWithItsOlderOnes` in `tests/sim/scenarios/recovery_content_test.cc`.
