# On a full file system, repeated attaches block reads and deletions

Status: partly fixed

Found by a model that tested the store.

**Symptom.** While writes wait on full file systems, a client repeatedly connects to another volume, reads and disconnects. After about
130 connections with a journal of 32 MiB, the next attach waits. `volume delete` then times out and frees nothing. Both complete once
other files are removed. The count is proportional to the journal's size, which makes about 8,000 for the default.

**Cause.** Writes stop at 7/8 of the journal (`Throttle::HasSpace`), and nothing is flushed. Each attach adds about 32 KiB of promises,
metadata, epoch starts and commit marks, which no limit covers. Once they fill the journal, `Journal::Submit` writes no further batch,
including that of a deletion.

**Fix.** On a full file system, a replica rejects attaches with `kNoSpace` once only 1/32 of the journal, at most 8 MiB, is free. The
writer retries. A deletion therefore completes, and the space that it frees ends the wait.

**What remains.** Attaches still wait, because each needs durable records. With a small journal they do so earlier than before the fix:
after 17 connections in place of about 30 with 8 MiB. Changes of layouts are not limited, and can still use the space for deletions.

**Tests.** `DeletionTest.S7AttachesLeaveJournalSpaceForADeletion`. For what remains,
`tests/reproductions/store/attaches_exhaust_journal_reserve.py`, which is expected to fail.
