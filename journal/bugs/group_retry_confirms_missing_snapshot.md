# A repeated group snapshot confirms a snapshot that no replica has

Status: fixed

Found by a model that tested snapshots.

**Symptom.** A group's creation was killed, and was repeated for one volume and then for all. The second repetition confirmed a snapshot without a marker. A
marker that came late would have given a group of different instants.

**Cause.** The repetition for one volume confirmed a member of an attempt whose instant nobody had checked, and one confirmed member counts as proof for its
group.

**Fix.** A request of a group is replaced, never resumed by one volume. `CompleteSnapshots` also requires a replica that has each marker.

**Cost.** After the repetition for one volume, the group's fails with `already_exists`.

**Test.** `SnapshotRetryTest.RepetitionForOneVolumeDoesNotConfirmItsGroup`.
