# A resend reverted a sector that a handover's destination had read

Status: fixed

Found by a model that checked histories and by one that tested NBD.

**Symptom.** The destination read a sector's new value, and after two faults of the source its old one.

**Cause.** Two writes to different sectors of a block become two whole-block entries, and the first lacks the second's bytes.
The destination's maintenance writer committed both. The source then resent them, and died between the two.

**Fix.** A writer finds its own last epoch in the adopted log's history, and resends only the entries after that epoch's end. The
others complete with the new epoch's start.

The history may be too short: after 64 other epochs, with format version 1, or on a node of an earlier release. After a forced recovery,
the adopted entries may have been in only one journal. In these cases the source resends
everything, and first copies each block's last pending patch into the pending patches before it. If a whole-block write or a discard
precedes a patch of its block, the session ends instead, and the client must reconnect.

Two earlier attempts always resent everything, and [disconnected the source](registration_disconnects_source.md) of a healthy
migration. Merging into whole-block writes too failed the simulator's check that each is stored as it was written.

**Tests.** `P3DestinationSeesNoPatchRevertedAfterTheSourceDies` in `HandoverTest` and `ShortHistoryHandoverTest`, `AdoptedEntryTest`
and `PendingPatchTest`.

**Reproduction.** `nbd/resend_reverts_sub_block_write` waited for the resend, which no longer occurs. The adapted script
kills the source after 20 s without one, and compares the same two reads.
