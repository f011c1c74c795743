# A pre-copy after the end of its handover sets no mark of an unsynced log

Status: open

Found by a model that tested the store.

**Symptom.** `handover end` runs while both VMs exist, and keeps the recorded destination. The source then completes its first read in pre-copy,
and its gateway restarts while the guest has [reset its device](bug-driver_reset_hides_lost_pages.md). The source's exit promotes the destination,
which writes the outdated read buffer. It showed in 12 of 12 runs on QEMU 7.2, and in none without `handover end`.

**Cause, by reading.** Without an open handover, `Replicator::ReportMigrationStep` reports no pre-copy, and `Decider::UpdateUnsyncedLog` sets no
[mark](bug-reset_before_close_skips_fence.md). [The release](bug-unsynced_log_promotes_destination.md) needs that mark or an open handover to fence.

**Why it is open.** No fix has been tried. The source could set the mark for the generation of the recorded destination.

**Test.** `tests/cluster/test_handover_end_before_pre_copy.py`. Its trigger case is expected to fail.
