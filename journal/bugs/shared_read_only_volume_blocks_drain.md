# A drain never moves a shared read-only volume after one VM's migration

Status: fixed

**Resolution.** A read-only VM is now a holder in the ownership record, like any other VM ([design](../guest-versions.md)). Tested
by `test_drain_moves_a_replica_of_a_shared_read_only_volume` in `tests/cluster/test_confined_vms.py`. The rest of this file
describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** Two VMs on one gateway read a volume. One migrates, and `handover end` succeeds. `node drain --wait` then never finishes for a node with a replica
of that volume. `status` reports `ok` and waiting repairs, and names neither the volume nor a cause. By reading, rebalancing skips the volume too.

**Cause.** The handover stays unsettled while both gateways have a read-only VM. Only `VolumeRepair::Run` knows that, from `ReadReadOnlyVms`.
`RepairScheduler::QueueWork` plans without those fields, gets `kSettleGrants`, and so counts the volume as not movable. The repair that it queues finds no work.

**Fix.** No fix has been tried yet. The scheduler could take the VMs from the gateways' records, or let a pending settlement permit a move.

**Test.** `test_drain_moves_the_replica` in `tests/cluster/test_shared_read_only_volume.py`. Its trigger is expected to fail.
