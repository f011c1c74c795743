# The boot record writes zeros over the end of an acknowledged batch

Status: fixed

Found by a model that read the journal's code.

**Symptom.** A store crashes on a device with sectors of 512 bytes, and starts on one with sectors of 4 KiB. Its last block fails a read just after the recovery has read it.
The next start finds the last batch damaged.

**Cause.** The boot record's write starts at a sector boundary, so it repeats the end of the last batch. That second read returned zeros for an error.

**Fix.** The store refuses to open if that sector belongs to a batch that no checkpoint covers. If the error lasts, the next recovery meets it, and treats it like any unreadable batch.

**Cost.** One more start.

**Test.** `JournalSectorTest.ReadErrorAfterAMoveToLargerSectorsOverwritesNoBatch`.
