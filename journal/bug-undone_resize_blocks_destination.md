# An undone resize blocks a handover's destination

Status: open

Found by a model that tested the store.

**Symptom.** The gateway of a handover's destination sees a resize, and a restore of etcd then undoes it. The source continues, and the
migration completes. The guest's reads and writes wait on the destination, even after the source has exited and the handover has ended.
Restarting the destination's gateway ends the wait. It happens on both front ends.

**Cause.** [The fix for an undone resize](bug-conflicting_layout_blocks_volume.md) stops only a client's attach, and a standby never gets that far.
`StandbyWriter::UpdateLayout` ignores the replicas' smaller layout, so `SampleQuorum` finds no quorum.

**Fix.** No fix has been tried yet. The standby could stop once a quorum has a smaller layout of its generation or a later one.

**Test.** `tests/cluster/test_undone_resize_under_handover.py`, whose trigger is expected to fail. It writes the resized record itself, in place of
a `volume resize` that is killed after its commit.
