# A slow link counts as a silent one

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A write never completes on a link that needs over 5 s for it. The connection closes before the
frame has arrived, and the write is sent again.

**Cause.** The silence timeout counts whole frames, and not received bytes.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/stress/slow_link_closes_connection.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
