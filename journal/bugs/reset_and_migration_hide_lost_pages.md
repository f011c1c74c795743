# A guest with lost pages gets its disk by a driver reset and another migration

Status: fixed

**Resolution.** A migration or save of a guest whose memory or queues may be incomplete now fails while its source still runs
([design](../guest-versions.md)). Tested by `test_migration_with_lost_pages_fails_and_can_be_repeated` in
`tests/cluster/test_vm_migration_faults.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested the store.

**Symptom.** A migrated vhost-user guest is refused because its memory may lack data of completed requests. Its driver resets the device, and it
stays refused. It then migrates again under a handover. The new process gets the volume, and the buffer of a completed read is still outdated.
Without the reset, the new process is refused too.

**Cause.** The reset replaces the ring that has `kUsedFlagUnsyncedLog`. After that, only `VmDisk::has_lost_pages` and `DirtyLogGroup`
[remember the loss](driver_reset_hides_lost_pages.md). Both belong to one process, and neither marks the new ring.

**Fix.** The gateway sets the flag in every ring that a refused guest starts. After a restart, it knows such a guest from its list of VMs.

A guest that migrates between the reset and its driver's start has no ring to mark. So the gateway closes a refused guest's connection once, and
omits `VHOST_F_LOG_ALL` from its later handshakes. QEMU then refuses to migrate or save it. The guest has no disk, so the close affects no request.

**What remains.** QEMU 10 drops that refusal while it is disconnected. A guest can still reset its device and migrate while its gateway is down,
or in the 2 s before the new handshake. Without a ring or a connection, the gateway can [store nothing that migrates](driver_reset_hides_lost_pages.md).

**Tests.** `test_guest_with_lost_pages_cannot_migrate_after_a_reset` and `test_guest_with_lost_pages_stays_refused_after_a_migration` in
`tests/cluster/test_handover_edge_cases.py`. The second migrates without the gateway, and its case `reset` is expected to fail.
