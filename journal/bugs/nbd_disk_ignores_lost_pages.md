# A guest that has lost pages in a migration keeps its NBD disks

Status: fixed

**Resolution.** A migration or save of a guest whose memory or queues may be incomplete now fails while its source still runs
([design](../guest-versions.md)). Tested by `test_lost_pages_reach_no_nbd_disk` in `tests/cluster/test_vm_migration_faults.py`.
The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** A VM has one vhost-user disk and one NBD disk. A read of the first completes during pre-copy, the source's gateway is
killed, and the switchover starts before it has returned. The migration completes, and on the destination the read's buffer has its old
content. The NBD disk is served, so a copy from the first disk to the second stores that content. QEMU 7.2 and 10.0 behave alike.

**Cause.** Only the vhost-user server knows of [lost pages](restart_in_precopy_corrupts_guest_memory.md). It sets
`ExportClient::has_lost_pages` for its own devices. The same process's NBD disks attached before the migration, and nothing checks them again.

**Fix.** `VmTracker` ends the sessions of the process's writable NBD disks, and refuses all of its disks from then on.

That left a race: a write right after `cont` stored the outdated buffer in 4 of 16 runs, before the gateway had handled the start of the queues.
QEMU sends that start before the guest runs. So an NBD write now waits while a device of its process that has never started has an unread
message (`DirtyLogGroup::MayGuestWrite`). If such a device of a migrated guest is disconnected, the write waits up to 3 s for a queue to start.
Writes only wait, in their order, so none that was acknowledged is lost.

**Cost.** A VM's NBD write takes a lock, and one `poll` for each vhost-user disk that the guest has never started. After a gateway restart, the
NBD writes of a migrated VM with both front ends wait for the vhost-user reconnect.

**What remains.** If QEMU does not start the queues within those 3 s, the gateway never sees a ring. QEMU 7.2 does that if the guest resumes while
its gateway is down. The gateway then [reads the record's mark](driver_reset_hides_lost_pages.md), which is gone if the source has been resumed,
or by reading has exited cleanly, after its gateway's return. Waiting without a limit would stop a correct guest that has no driver for the device, and would deadlock `stop`: QEMU's main
thread waits for the write, and only that thread reconnects. Disks of other back ends stay unprotected.

**Tests.** `MixedDisksTest`, and `tests/cluster/test_mixed_disks_in_pre_copy.py`, where QEMU's monitor does the guest's write. Its case in which the
source is resumed, and the outdated destination resumes without its gateway, is expected to fail.
