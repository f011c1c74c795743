# A guest that ran before `force-recover` gets the volume by a migration

Status: fixed

**Resolution.** A guest now carries its volume's version, and the replicas admit only the current one
([design](../guest-versions.md)). Tested by `test_guest_from_before_a_forced_recovery_does_not_migrate` in
`tests/cluster/test_vm_migration.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested the store.

**Symptom.** A vhost-user VM is refused after `force-recover`. The operator starts a handover and migrates it. When the source exits, the
destination gets the volume, and reads data that is older than the guest's acknowledged writes.

**Cause.** `may_have_lost_writes` kept the destination out only while the source was attached. The source's release cleared it.

**Fix.** An attach that finds that flag and an open handover sets `outdated_handover_generation`, so the handover admits no migrated or
restored guest. A VM that boots is still admitted. The change only adds refusals.

**What remains.** If the survivor missed the VM's attach, or `detach --force` has ended it, the record names no source. The replicas and the
destination then see the same as when a saved VM is restored, where `handover start` is the operator's statement that the guest's state is current.
Only the source's gateway knows better, and it has no part in that handover.

The guest is also admitted while the nodes or the controller run release 0.2, which
[drop](old_store_drops_record_fields.md) `outdated_handover_generation`. The controller does so when it attaches the free volume after
the source's release, as to update a lagging replica.

**Test.** `tests/cluster/test_migration_after_recovery.py`. Its trigger, a survivor that missed the attach, is expected to fail.
So are both triggers of `tests/cluster/test_migration_after_recovery_in_upgrade.py`, where a node misses the source's release: the guest
read in 30 of 30 runs with each, and in none of 30 after the switch. An earlier version had no lagging replica, and missed the bug in two runs.
