# One blocked write stalls a destination's reads

Status: open

Found by a model that tested the clients.

**Symptom.** A destination's reads take seconds while a write of the source waits for space. With two full
file systems, the source reads at once, and single reads at the destination took 3 to 15 s.

**Cause.** The read's barrier is the highest position of the first quorum that answers, which may be an entry
that cannot commit.

**Fix.** No fix has been tried yet. One option: use the lowest barrier of any quorum.

**Test.** `tests/reproductions/vm/destination_read_waits_for_blocked_write.py`, which is expected to fail. The
result depends on timing, so a pass does not fail the suite.
