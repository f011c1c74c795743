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

**Test.** `tests/cluster/test_migration_after_recovery.py`. Its trigger, a survivor that missed the attach, is expected to fail.
