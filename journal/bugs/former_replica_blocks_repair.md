# Former replicas hold the space that a repair needs

Status: fixed

Found by a model that tested upgrades and node management.

**Symptom.** Volumes stay on two copies if former replicas hold the space, or the replica slots, that their
repair needs. One node is replaced while it is away, and another is lost before it returns. The cluster is
about half reserved, and no repair starts. A store at its replica limit has the same effect.

**Cause.** A former member is deleted only when its volume is healthy, and the repair needs its reservation.
Deleting first was [reverted](../repair-and-deletion.md).

**Fix.** If a repair finds no space and a quorum is intact, former members on nodes that could take the
learner are deleted.

**Cost.** `force-recover` cannot use that outdated copy.

**Test.** `RedundancyTest.FormerMemberIsDeletedOnlyIfARepairFromTwoIntactReplicasNeedsItsSpace`.
