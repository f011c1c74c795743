# A migration that copies a local disk into a new volume never completes

Status: fixed

Found by a model that tested [the check of an incoming guest's memory](driver_reset_hides_lost_pages.md). No release had it.

**Symptom.** A guest writes its vhost-user disk while `migrate -b` copies its local disk into a new NBD volume. The migration stays `active`.

**Cause.** The destination's QEMU writes the new volume during pre-copy. `VmTracker::CheckIncomingMemory` held that write until the source reported its switchover, which needs the write.

**Fix.** While the source is in pre-copy and the destination has started no queue, the check does not hold an NBD disk whose record names no VM.
A first attempt asked whether the destination had the volume when it connected, and failed, because a destination takes a volume only at its first write.

**Cost, by reading.** A guest with outdated memory and no driver for its vhost-user disks can write that new volume, as it could before the check existed.
If the destination's gateway restarts during the copy, [the copy waits](gateway_restart_blocks_block_migration.md).

**Test.** `test_destination_writes_a_new_volume_during_pre_copy` in `tests/cluster/test_incoming_memory_check.py`.
