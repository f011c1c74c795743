# A forced recovery gives a group of snapshots two instants

Status: fixed

Found by a model that read the code.

**Symptom.** A snapshot of several volumes is confirmed for one of them when another loses its quorum. After that volume's forced recovery from a lagging replica, its snapshot is confirmed too, with older content than the rest of the group.

**Cause.** One confirmed snapshot vouches for the markers of its whole attempt. The recovered layout still requested the marker that the survivor lacked, so the next writer appended it again.

**Fix.** A forced recovery ends the request of a group. Without a marker, the controller removes the unfinished snapshot, and a repetition of the command reports that the group is incomplete.

**Cost.** None.

**Test.** `SnapshotRetryTest.GroupIsNotCompletedWithAMarkerFromAfterAForcedRecovery`.
