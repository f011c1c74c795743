# A deleted snapshot returns after a conflict of layouts

Status: open

Found by the simulator's seed 6022025 with `--snapshots --shards`, at commit 0dae8460. The cause is read from that run's log and from the code.

**Symptom.** A restore of etcd leaves one replica with a layout that etcd has lost. While it is down, the other two confirm the deletion of a snapshot. One of them
loses its disk, and the first returns. The snapshot is then listed again. No read was wrong.

**Cause.** The two remaining replicas have different layouts of one generation, and either could have been confirmed together with the lost disk. The controller
therefore keeps every snapshot that either lists.

**Why it is open.** A layout records a deletion only by the snapshot's absence, which looks the same as a layout that never had it. Dropping such a snapshot could
destroy a confirmed one. The marker's generation would not tell the two apart: one layout may confirm a snapshot of an earlier marker while the other undoes its creation.
Recording the generation of each snapshot's confirmation might, and was not tried.

**Test.** `LayoutConflictSnapshotTest.DeletionOutlastsTheLossOfOneOfItsHolders`, which is expected to fail.
