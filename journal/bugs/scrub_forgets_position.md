# The scrub forgets its position at a restart

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** A node that restarts more often than a scrub pass takes may never check the end of a replica.
Damage in blocks that nobody reads stays unrepaired.

**Cause.** The position is only in memory. After a start the scrub picks a random replica, and begins at its
first block.

**Fix.** From format version 2 on, the position is a property of the store. It is saved at intervals of an eighth of the
uptime, between 1 s and 5 minutes, and the first pass after a start begins there.

**Cost.** Two synchronous writes for each save.

**Test.** `StoreFaultTest.S9ScrubReachesTheEndOfAReplicaAcrossRestarts`.
