# On a full file system, repeated attaches block reads and deletions

Status: open

Found by a model that tested the store.

**Symptom.** While writes wait on full file systems, a client repeatedly connects to another volume, reads and disconnects. After about
130 connections with a journal of 32 MiB, the next attach waits. `volume delete` then times out and frees nothing. Both complete once
other files are removed. The count is proportional to the journal's size, which makes about 8,000 for the default.

**Cause.** Writes stop at 7/8 of the journal (`Throttle::HasSpace`), and nothing is flushed. Each attach adds about 32 KiB of promises,
metadata, epoch starts and commit marks, which no limit covers. Once they fill the journal, `Journal::Submit` writes no further batch,
including that of a deletion.

**Attempts.** None.

**Test.** `tests/reproductions/store/attaches_exhaust_journal_reserve.py`, which is expected to fail.
