# Discarded replicas served again after a restore of etcd

Status: partly fixed

**Found by** a model that checked client histories.

**Symptom.** etcd was restored from before a `force-recover`, and the two discarded replicas returned. Clients read the old content, and their
writes were lost when a controller reached a recovered replica.

**Cause.** Nothing showed that etcd had gone back. A first fix made every survey look for newer layouts (`controller/newer_layouts.h`), which
left the time until a controller's survey. This file then claimed that no fix exists. That was wrong: it overlooked that the recovery can
leave its mark on every running node and gateway, and not only on the recovered replicas.

**Fix.** A recovery opens a [catalog epoch](../catalog-epoch.md). Any store or gateway that has seen it makes the restored catalog unconfirmed,
which holds new attaches until the record is rewritten and every store has answered. The discarded replicas are then kept, and not collected.

**What remains.** etcd is restored without `catalog restore` while every store and every controller that has seen the recovery is down, and the client's gateway has
not seen it either. Or an operator gives those stores up. The discarded replicas then serve their old content.

*Proof that this cannot be detected.* Let S be the running processes after the restore. None has run with a path to etcd since the recovery, so its disk is
what it was before, and etcd's content is too. Take the history in which the recovery never happened, and all processes outside S failed at the time of the backup.
S and etcd have the same state in both. In that history the volume has two current replicas, and must serve without an operator. So it serves in both.

The proof does not cover a controller that runs through the recovery and the restore, because it has read the later epoch. A model that wrote none of the fix found this gap.
A controller is therefore a witness too (`CatalogEpochTest.ControllerAloneNoticesARestore`). It saves the epoch in a file, so it stays one across a restart
(`CatalogEpochTest.RestartedControllerAloneNoticesARestore`), at the cost of one synced write for each epoch. The expected failures erase that file.

**Two detectable cases,** which the first version of the gate missed:

- A guest that had a version of the volume bypassed the `CatalogGate`, so that a VM survives its gateway's restart. A VM that the recovery had fenced did too.
- A gateway's report stopped only its own attaches, because a confined gateway must not be able to stop the cluster's.

A recovery leaves its layout on a voter of the layout that it replaces. So both kinds of attach now proceed once the catalog is confirmed, or once *every* voter has
answered with no later layout. Holding them until the confirmation would stop every VM whose gateway restarts while any node is down. The cost is that such a VM
waits while the catalog is unconfirmed and one of its own three nodes is down, which equals the history with a recovery.

A confined gateway's report applies only to the volumes that the restored catalog grants to it. For any other volume, a true report equals a false one, with which
that gateway could stop the attaches of other tenants. Signed epochs would tell them apart, but only a node or a controller has the key to check one.
After a recovery from a replica that is no voter, [the voters' answers do not count](undone_recovery_from_kept_replica.md).

No write is destroyed in any of these cases. When a witness returns, the record gets the recovered layout, and the replicas that served meanwhile are kept. `force-recover
--from` chooses between the two sides.

**Tests.** `CatalogEpochTest.RestoreFromBeforeARecoveryHoldsAttachesUntilEveryStoreHasAnswered`, `test_restore_of_etcd_from_before_the_recovery` and
`test_gateway_alone_notices_a_restore`, `test_vm_that_a_recovery_fenced_stays_fenced_after_a_restore`, and
`test_report_of_a_confined_gateway_holds_attaches`, whose case without a grant is expected to fail. `test_restore_that_no_running_process_can_see` checks that both sides survive, and is expected to fail at its first read.
