# A missed discard is resynced as data

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A large discard that a node missed leaves the volume on two copies, for hours at 16 TiB. The
returning node works through the whole discarded range, although the volume is empty.

**Cause.** The resync copies each changed block, and treats a hole like any other.

**Fix.** No fix has been tried yet. One option: discard the ranges that the source does not list as allocated.

**Test.** `tests/reproductions/store/resync_after_discard.py`, which is expected to fail. The result depends
on timing, so a pass does not fail the suite.
