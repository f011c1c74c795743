# One blocked write stalls a destination's reads

Status: fixed

Found by a model that tested the clients.

**Symptom.** A destination's reads take seconds while a write of the source waits for space. With two full
file systems, the source reads at once, and single reads at the destination took 3 to 15 s.

**Cause.** The read's barrier is the highest position of the first quorum that answers, which may be an entry
that cannot commit.

**Fix.** The barrier is the lowest of any quorum. If it is not committed and the last member could lower it, the read waits up to
50 ms for that member. That is the cost of each such read while a node is paused. If the third node is down, a read still waits for
an entry that only one of the other two has, because the third may have acknowledged it.

**Test.** `HandoverTest.DestinationReadsWhileAWriteWaitsForSpaceOnTwoNodes`.
