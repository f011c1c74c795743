# A restore of the catalog separated clones from their parent

Status: fixed

**Found by** a model that tested the store.

**Symptom.** A restore undid the parent's rename. Its clones were `unavailable`, and their reads waited for good once the parent's replicas had moved.

**Cause.** [The restore reverted the rename](restore_reverts_renames.md), and a clone found its parent only by name.

**Fix.** The rename is repeated. Readers and `status` find an ancestor by its id (`VolumeTracker`), which also serves the clones that release 0.4 has left in
this state.

**Cost.** A process lists the catalog to find a renamed volume, at most once in 5 s.

**Test.** `CloneTest.CloneFindsARenamedParentByItsId` and `RestorePointTest.EachNameLeadsToItsLatestVolumeOrIsRefused`.
