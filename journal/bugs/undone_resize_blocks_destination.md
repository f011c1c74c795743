# An undone resize blocks a handover's destination

Status: fixed

Found by a model that tested the store.

**Symptom.** The gateway of a handover's destination sees a resize, and a restore of etcd then undoes it. The source continues, and the
migration completes. The guest's reads and writes wait on the destination, even after the source has exited and the handover has ended.
Restarting the destination's gateway ends the wait. It happens on both front ends.

**Cause.** [The fix for an undone resize](conflicting_layout_blocks_volume.md) stops only a client's attach, and a standby never gets that far.
`StandbyWriter::UpdateLayout` ignores the replicas' smaller layout, so `SampleQuorum` finds no quorum.

**Fix.** After a sample without a quorum, the standby reads the members' layouts (`IsResizeUndone`), and stops by the same rule as an attach.
Its clients reconnect, and the new session has the real size. The standby also no longer polls without a delay while a member reports a
later layout that is too small to adopt.

**Cost.** The destination reconnects once. Without a quorum, a standby sends one more request to each member for each poll.

**Test.** `tests/cluster/test_undone_resize_under_handover.py`, on both front ends. It writes the resized record itself, in place of
a `volume resize` that is killed after its commit.
