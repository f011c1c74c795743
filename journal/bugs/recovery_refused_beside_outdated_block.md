# A forced recovery is refused for a block that the other replica has only outdated

Status: fixed

Found by a model that tested [the scan beside a lower log](recovery_skips_scan_beside_damaged_tail.md), which caused it.

**Symptom.** Replica B has missed an overwrite of a block that is damaged on A. No epoch can start, because A's disk was moved and C's replaced, or because two
members of a joint layout are down. `force-recover` says that each replica may have blocks that the other lacks, and asks the operator to stop one node.
With three nodes, it then finds too few for the new replicas, until B's disk has been erased. The refusal states both counts of damaged blocks and neither log,
so it suggests discarding A, which would lose every write that B has missed.

**Cause.** `ScanForExclusiveDamage` counts each block that B can read as intact, also an outdated one. `CheckSurvivorIsLeastDamaged` refused on that result whatever the logs were.

**Fix.** The scan stays, so the survivor repairs what it can. The command refuses only if the logs are or would become equal. Otherwise the plan states the
survivor's damaged blocks. Both finders' scripts pass on real processes. A simulator test passed without the fix too, and was dropped.

**Test.** `tests/cluster/test_recovery_beside_outdated_block.py`.
