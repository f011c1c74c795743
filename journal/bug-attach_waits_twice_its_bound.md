# An attach after a power cut waits twice its bound

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** After a power cut with one replica missing, an attach can wait 20 s and not 10. One attach took
20.8 s.

**Cause.** Not established. The wait for the third replica probably ran twice.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/history/attach_waits_twice_its_bound.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
