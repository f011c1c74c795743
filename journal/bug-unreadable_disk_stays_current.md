# A disk that fails every read counts as healthy

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A disk that fails every read stays `current`. Reads are served by the other replicas. The volume
has two readable copies, and is never repaired.

**Cause.** Each failure counts as one damaged block, which the repairer rewrites successfully. Nothing
concludes that the disk has failed.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/store/unreadable_disk_stays_current.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
