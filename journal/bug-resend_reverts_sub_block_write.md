# A resend reverted a sector that a handover's destination had read

Status: fixed

Found by a model that checked histories and by one that tested NBD.

**Symptom.** The destination read a sector's new value, and after two faults of the source its old one.

**Cause.** Two writes to different sectors of a block become two whole-block entries, and the first lacks the second's bytes.
The destination's maintenance writer committed both. The source then resent them, and died between the two.

**Fix.** Before a resend that a destination may observe, the source copies each block's last pending patch into the
pending patches before it. The cost: if the client overlaps its own unanswered whole-block write or discard with a sub-block
write, the session ends instead, and the client must reconnect. Merging into whole-block writes too failed the simulator's check that
each is stored as it was written.

The first attempt ended the session for any overlapping patch. A model that tested clients found that this disconnected the source
of a healthy migration, because the destination's registration is another writer's epoch too.

**Tests.** `PendingPatchTest`, `HandoverTest.P3SourceCompletesPatchesThatTheDestinationMayHaveRead` and
`HandoverTest.P3DestinationSeesNoPatchRevertedWhileTheSourceResends`.
The two scenarios show that the source stays attached. They pass without
the merge, which only the unit test checks.
