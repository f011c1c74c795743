# A resync times out on its own queue

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A resync over a link below about 11 MiB/s times out and repeats its reads. The resync takes
several times as long as its data needs, or does not end.

**Cause.** It keeps 32 MiB of reads in flight, and each one's timeout includes its time in that queue.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/stress/resync_times_out_on_slow_link.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
