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

**What remains.** etcd is restored without `catalog restore` while every store that has seen the recovery is down, and the client's gateway has
not seen it either. Or an operator gives those stores up. The discarded replicas then serve their old content.

*Proof that this cannot be detected.* Let S be the running processes after the restore. None has run with a path to etcd since the recovery, so its disk is
what it was before, and etcd's content is too. Take the history in which the recovery never happened, and all processes outside S failed at the time of the backup.
S and etcd have the same state in both. In that history the volume has two current replicas, and must serve without an operator. So it serves in both.

**Detectable, but open.** `test_vm_that_a_recovery_fenced_stays_fenced_after_a_restore` is the expected failure of the first case, in which
`catalog restore` does not help. The second was found by reading, and has no test.

- `VmRegistry::Attach` bypasses the `CatalogGate` for every guest that has a version of the volume, so that a VM survives its gateway's restart. That
  includes a guest from before the recovery that reconnects, or that is restored into a QEMU whose handshake preceded the loss. It can write to the discarded replicas
  while the catalog is unconfirmed. Any restored guest with a vhost-user disk could, until the handshake of a QEMU with `-incoming` had to pass the gate
  (`test_saved_vm_is_restored_only_once_the_catalog_is_confirmed`). A gate at the token's arrival would stall a running VM at the end of its live migration.
- A gateway's report stops only its own attaches (`CatalogWitness::CheckCatalog`), because a confined gateway must not be able to stop the cluster's. While no
  store has noticed the restore, a gateway that has not seen the recovery attaches the discarded replicas.

No write is destroyed in any of these cases. When a witness returns, the record gets the recovered layout, and the replicas that served meanwhile are kept. `force-recover
--from` chooses between the two sides.

**Tests.** `CatalogEpochTest.RestoreFromBeforeARecoveryHoldsAttachesUntilEveryStoreHasAnswered`, `test_restore_of_etcd_from_before_the_recovery` and
`test_gateway_alone_notices_a_restore`. `test_restore_that_no_running_process_can_see` checks that both sides survive, and is expected to fail at its first read.
