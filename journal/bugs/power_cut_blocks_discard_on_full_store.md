# After a power cut, waiting writes could block a discard on a full store

Status: fixed

Found by a model that ran the simulator's scenarios after a change of their random sequence.

**Symptom.** Writes waited for extents, and all three nodes restarted. A later discard never completed.

**Cause.** The writer keeps such writes out of the log only while a following member reports that it is low on space, and let them in without a quorum. Both conditions
fail while the members reconnect, so the writes could enter the log ahead of the discard.

**Fix.** A member's last report counts while it is away, and nothing is numbered until a quorum follows again.

**Cost.** None: those entries could not have committed earlier.

**Test.** `FullStoreDiscardTest.DiscardCompletesAfterAPowerCutOfAllNodes`.
