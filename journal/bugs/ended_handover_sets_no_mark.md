# A pre-copy after the end of its handover sets no mark of an unsynced log

Status: fixed

Found by a model that tested the store.

**Symptom.** `handover end` runs while both VMs exist, and keeps the recorded destination. The source then completes its first read in pre-copy,
and its gateway restarts while the guest has [reset its device](driver_reset_hides_lost_pages.md). The source's exit promotes the destination,
which writes the outdated read buffer. It showed in 12 of 12 runs on QEMU 7.2, and in none without `handover end`.

**Cause.** Without an open handover, `Replicator::ReportMigrationStep` reported no pre-copy, and `Decider::UpdateUnsyncedLog` set no
[mark](reset_before_close_skips_fence.md). [The release](unsynced_log_promotes_destination.md) needs that mark or an open handover to fence.

**Fix.** Without an open handover, the source sets the mark for the generation of the recorded destination. That costs one attach in such a pre-copy.

**Test.** `tests/cluster/test_handover_end_before_pre_copy.py`.
