# A block that was unreadable during a start was lost for good

Status: fixed

**Found by** a model that read the recovery code, and shown by another that tested the store
(`unreadable_journal_at_start_loses_write`, `skipped_checkpoint_returns`).

**Symptom.** After a crash, one journal block was unreadable while two nodes started. An acknowledged write then read as EIO for
good or, if the block was a header, both stores became suspect. No byte had changed on either disk.

**Cause.** Recovery took two failed reads in a row for damage, and made that durable. The flusher wrote the zeros over the block,
also over an intact copy from before the crash, and a boot record replaced the header. A checkpoint that was unreadable in mirror 0
and absent from mirror 1 was skipped and left in place, so a later recovery could apply it after its extents had been reused.

**Fix.**

- `Store::Open` fails and changes nothing if it needs an unreadable block, unless `accepts_read_errors` is set. The node tries
  again, and sets it after 20 s if every volume on the store has a quorum elsewhere, and otherwise after 2 minutes.
- A store that opens at a later attempt is registered anew. Its record otherwise kept the failure.
- Unreadable properties give an I/O error, which is retried, and no longer count as damaged.
- The flusher does not write a damaged block. It stores the block's hash, which an intact earlier copy matches.
- A checkpoint that recovery has skipped is erased before anything else is written.

Waiting for the quorum alone was rejected: after a power cut, one bad sector on each of two disks would keep both stores closed for
good, although each can repair the other.

**Cost.** A bad sector in the journal delays a store's start by 30 s, or by over 2 minutes when its volumes need it. A sector that becomes
readable after that counts as damaged.

**Tests.** `UnreadableJournalTest`, `ReadErrorTest.RecoveryLosesNothingOf*`, `UnreadablePayloadIsNotFlushedOverItsIntactCopy` and
`CheckpointThatRecoveryCouldNotReadDoesNotReturn`.
