# An etcd restore during a layout change can leave a volume unavailable

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** An etcd restore during a layout change can leave a volume unavailable, or keep a gateway from
attaching after an undone resize. If no layout of the conflicting generation has a quorum, the volume waits
for its other members. A gateway that alone knows the undone size cannot attach after the next change.

**Cause.** Two layouts have one generation, and a writer never takes a smaller layout.

**Fix.** Three simpler rules were [refuted by the model](layout-forks.md). No other fix has been tried yet.

**Test.** `tests/cluster/test_undone_resize.py`, whose trigger is expected to fail. It writes the resized record itself, in place of a
`volume resize` that is killed after its commit. No test shows the conflict without a quorum.
