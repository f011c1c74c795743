# A moved store without its replica kept a volume unavailable

Status: fixed

Found by the simulator. No release had it.

**Symptom.** One replica was on an unverified disk. The store of another had moved to a new address, and lacked its replica. No attach
completed, although every node ran.

**Cause.** An [unverified replica](known3_old_disk_votes.md) counts once every voter has answered the writer. The controller
recorded a store's new address only if that store reported the replica, so the writer kept asking the old address.

**Fix.** `PlanAddressUpdate` also records the address of a store that answers without the replica.

**Test.** `RepairPlan.AddressChangesForAStoreThatLacksItsReplica`.
