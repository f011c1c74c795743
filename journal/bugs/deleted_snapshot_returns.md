# A deleted snapshot returns after a conflict of layouts

Status: partly fixed

Found by the simulator's seed 6022025 with `--snapshots --shards`, at commit 0dae8460. The cause is read from that run's log and from the code.

**Symptom.** A restore of etcd leaves one replica with a layout that etcd has lost. While it is down, the other two confirm the deletion of a snapshot. One of them
loses its disk, and the first returns. The snapshot is then listed again. No read was wrong.

**Cause.** The two remaining replicas have different layouts of one generation, and either could have been confirmed together with the lost disk. The controller
therefore keeps every snapshot that either lists.

**Fix.** A layout shows a deletion only by the snapshot's absence, which looks the same as a layout that never had it. So the volume's record in etcd now names the snapshot that the last
deletion has removed, and the resolution of a conflict does not adopt that one. The field is not part of the layout, so it needs no format version.

**Cost.** 38 bytes in the record.

**What remains.**

- etcd has lost the deletion itself, and its record has another change of that generation. That takes two restores, or a command that is paused across one. A field in the layout would show it, and was rejected: the same state
  arises when an *unconfirmed* deletion has reached one replica and a quorum has confirmed the other change. The catalog has listed the snapshot ever since, and one silent node would suffice to destroy it.
- The lost layout marks the snapshot as cloned. It may have led to a clone, which needs the snapshot.

**Tests.** `LayoutForkTest.DeletionOfASnapshotOutlastsTheLossOfOneOfItsTwoReplicas` and `LayoutConflictSnapshotTest.RecordedDeletionStandsUnlessALayoutHasClonedTheSnapshot`.
`LayoutConflictSnapshotTest.DeletionOutlastsTheLossOfOneOfItsHolders` has the first remaining case, and is expected to fail.
