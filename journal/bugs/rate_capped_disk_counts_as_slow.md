# A rate-capped disk is dropped as far slower

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** Among disks with an IOPS cap, one with half the cap falls behind. The writer stops waiting for
that replica, and the volume is degraded under load.

**Cause.** A store's utilization [omits its journal writes](../slow-replica.md), so the peers look idle.

**Fix.** No fix has been tried yet. A fix needs a measure of a capped disk's headroom. Counting the journal writes may not suffice,
because such a disk answers quickly until it reaches its cap.

**Test.** `tests/reproductions/store/rate_capped_disk_counts_as_slow.py`, which is expected to fail.
