# A deleted volume came back after etcd had lost its tombstone

Status: partly fixed

**Found by** a model that read the code, and in a soak test with restores of etcd.

**Symptom.** `catalog rebuild` restored a volume that `delete --ignore-unreachable` had deleted while two of its nodes were down. After a restore of
etcd, a volume that was deleted since the backup is listed again.

**Cause.** The tombstone in etcd was the only record of a deletion.

**First fix.** `catalog rebuild` skipped a volume if a voter's store answered without it. That did nothing for a restored record, and also skipped a
volume with one old disk image. A list of tombstones on the stores was rejected then, because acting on it could delete later writes.

**Fix.** Stores of three nodes save the tombstone, with the volume's commit seq. A store that misses its latest tombstone in etcd makes the
[catalog unconfirmed](../catalog-epoch.md), and the confirmation deletes the volume again. A volume with a later write is kept and reported.
A deletion that fewer than two nodes have saved is reported as pending.

**A loss in that fix.** The confirmation repeated a deletion although no member with the later write answered, and the collector, which compared only generations,
then deleted those members' replicas. The confirmation now waits while the silent members are a quorum. A repeated tombstone also records its seq in etcd, so the
collector keeps written replicas that an operator had written off. An original tombstone has no seq: `--force` and `--ignore-unreachable` delete writes that the command
has not seen. The commit seq of the deletion is compared with the end of a replica's log, because a later write can reuse the seq of an uncommitted entry, and can be
acknowledged before the replica knows that it is committed.

**More witnesses.** Only three stores and a running controller knew of a deletion. One that a quorum of the members misses is the only kind after which the volume can serve again, so it now opens a
catalog epoch in its transaction, which every store, gateway and controller saves. That costs each store one header write, and only `--ignore-unreachable` or two lost stores cause it.
Letting every gateway watch the tombstones was rejected, because each deletion would then cause a synced write on each host.

**What remains.**

- etcd is lost while a deletion is pending and has reached no store. *Proof:* the deletion has changed only etcd, so after the loss every store is that of a
  cluster in which the volume was never deleted, and that volume must be restored. The epoch that a gateway or a controller has saved shows a loss, but not of which volume. Refusing such a deletion would leave a volume whose nodes are gone
  undeletable. It needs `--ignore-unreachable`, and the command says that it is pending.
- A deleted volume is listed while all stores with its tombstone are down, if no running process has seen the deletion. If a quorum of its members had missed the deletion and its name was reused, a client that gives no volume id then reads the
  deleted volume. The [proof for a lost recovery](known6a_restore_after_recovery.md) applies, with its exception for confined gateways.
  The attach advances the log, so the deleted volume is kept and reported when the stores return, and holds the name until it is deleted again. The new volume is intact.

A deletion whose tombstone the stores have forgotten [is repeated too](restore_revives_old_deletion.md).

**Tests.** `test_deleted_volume_stays_deleted`, and the deletion cases of `CatalogEpochTest`. The simulator's random runs fail if a volume returns
whose tombstone a store has. `test_reused_name_does_not_lead_to_the_deleted_volume_after_a_restore` has the running controller, and
`test_restarted_process_notices_a_lost_deletion` the saved epochs.
`test_volume_whose_deletion_is_pending_stays_deleted_after_a_loss_of_etcd` is expected to fail.
