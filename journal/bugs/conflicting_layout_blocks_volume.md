# An etcd restore during a layout change can leave a volume unavailable

Status: partly fixed

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** An etcd restore during a layout change can leave a volume unavailable, or keep a gateway from
attaching after an undone resize. If no layout of the conflicting generation has a quorum, the volume waits
for its other members. A gateway that alone knows the undone size cannot attach after the next change.

**Cause.** Two layouts have one generation, and a writer never takes a smaller layout.

**Fix of the resize.** A session stops once no quorum is left beside the members that have a smaller layout of its generation or a later one.
Its clients reconnect, and the new session has the real size. Stopping acknowledges nothing, so it cannot lose a write. Shrinking the
running session was rejected, because its requests may lie beyond the smaller size.

**Cost.** A plain client must reconnect, even if the controller would have resolved the conflict with the larger size.

**What remains.** The conflict without a quorum. Three simpler rules were [refuted by the model](../layout-forks.md): the members that do not answer may
have committed a third layout.

**Tests.** `tests/cluster/test_undone_resize.py` writes the resized record itself, in place of a `volume resize` that is killed after its commit.
`tests/cluster/test_conflicting_layouts.py` is expected to fail. It likewise writes the two records that start a move, before and after the restore.
