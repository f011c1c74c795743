# A drain that cannot fit never ends, and gives no cause

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** `drain --wait` never ends, with no cause, if the other stores are at their replica limit. The
controller logs that only a few MiB fit on stores that are nearly empty.

**Cause.** `SimulateDrain` ignores the replica limit and the overhead of a reservation.

**Fix.** Stores report their replica limit, extent size and overhead, and placement counts them.

**Cost.** None.

**Test.** `RedundancyTest.DrainIsRefusedBeyondTheReplicaLimit` and
`RedundancyTest.DrainCountsTheOverheadOfEachReplica`.
