# An etcd restore during a layout change can leave a volume unavailable

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** An etcd restore during a layout change can leave a volume unavailable, or keep a gateway from
attaching after an undone resize. If no layout of the conflicting generation has a quorum, the volume waits
for its other members. A gateway that alone knows the undone size cannot attach after the next change.

**Cause.** Two layouts have one generation, and a writer never takes a smaller layout.

**Fix.** Three simpler rules were [refuted by the model](layout-forks.md). No other fix has been tried yet.

**Test.** It has no expected failure yet, because it has not been shown on real processes. The simulator's
scenario `ReleaseIsRetriedAfterARestoreOfEtcdHasUndoneAResize` builds the undone resize.
