# The scrub forgets its position at a restart

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** A node that restarts more often than a scrub pass takes may never check the end of a replica.
Damage in blocks that nobody reads stays unrepaired.

**Cause.** The position is only in memory. After a start the scrub picks a random replica, and begins at its
first block.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/store/scrub_forgets_position.py`, which is expected to fail.
