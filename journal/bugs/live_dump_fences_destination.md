# A live dump of the source fences a destination that has no guest yet

Status: fixed

**Resolution.** A guest now carries its volume's version, and the replicas admit only the current one
([design](../guest-versions.md)). Tested by `test_event_before_the_migration_fences_nothing` in
`tests/cluster/test_vm_migration.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** A handover's destination waits for its migration. The vhost-user source first copies its memory elsewhere with `migrate exec:` and
`cont`. The migration then succeeds, but the guest's requests wait for good. NBD is not affected.

**Cause.** `Connection::UpdateMigrationStep` reports the end of the dump as a switchover, and `cont` as a resumed source.
`Decider::UpdateDestination` then fences the destination. The gateway cannot see where QEMU sent the memory.

**Fix.** None was implemented. The destination may be loading that very dump, or load it later with `migrate-incoming`. Both gateways then see
the same messages until the source has resumed, and without the fence an outdated guest would get the volume. A later switchover cannot
lift the fence either, because it may be another dump. A fix needs proof of which switchover the destination's guest comes from.

**Test.** `tests/cluster/test_live_dump_in_handover.py`. The trigger case is expected to fail.
