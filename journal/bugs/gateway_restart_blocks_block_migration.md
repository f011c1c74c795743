# The copy of a local disk waits after a restart of the destination's gateway

Status: fixed

**Resolution.** The gateway no longer reports a switchover or holds a write: the first of the two processes to write fences the
other ([design](../guest-versions.md)). Tested by `test_migration_copies_a_local_disk_into_a_new_volume` in
`tests/cluster/test_vm_migration_images.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested [the fix for such a copy](memory_check_blocks_block_migration.md). The gateway did not have it before
[the check of an incoming guest's memory](driver_reset_hides_lost_pages.md).

**Symptom.** A guest uses its vhost-user disk while a migration copies its local disk into a new NBD volume. The destination's gateway restarts during pre-copy.
The next write of the copy waits, and the migration stays `active`. No data is lost.

**Cause.** The copy's first write has made the destination the volume's owner. `VmTracker::FindDisksWithoutSource` exempts only a disk whose record names no VM,
and the gateway keeps that result only in memory. So the write waits for the source's switchover, which needs the write.

**Workaround.** Run `stop` on the source, and `cont` once the copy advances. The gateway reports the pause as a switchover, which ends the check.

**Why it is open.** A destination that has succeeded its source has the same record, so the result would have to be in the gateway's list of VMs. No fix was tried.

**Test.** The trigger case of `test_disk_copy_continues_during_pre_copy` in `tests/cluster/test_incoming_memory_check.py` is expected to fail.
