# A discard cannot free a full overcommitted store

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** `fstrim` cannot free a full overcommitted store. The discard waits for as long as the write
before it.

**Cause.** A volume's entries are applied in order, so the discard is queued behind the write that waits for
an extent.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/store/overcommit_full.py`, which is expected to fail.
