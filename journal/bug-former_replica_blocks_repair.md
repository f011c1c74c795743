# Former replicas hold the space that a repair needs

Status: open

Found by a model that tested upgrades and node management.

**Symptom.** Volumes stay on two copies if former replicas hold the space, or the replica slots, that their
repair needs. One node is replaced while it is away, and another is lost before it returns. The cluster is
about half reserved, and no repair starts. A store at its replica limit has the same effect.

**Cause.** A former member is deleted only when its volume is healthy, and the repair needs its reservation.
Deleting first was [reverted](repair-and-deletion.md).

**Fix.** No fix has been tried yet. One option: let the learner reuse the former member's blocks while two
voters are current.

**Test.** `tests/reproductions/upgrade/former_replica_blocks_repair.py`, which is expected to fail.
