# A forced recovery keeps a failing disk instead of a replica with one deferred block

Status: open

Found by a model that tested the store. It came with the [preference for unreadable blocks](bug-recovery_keeps_deferred_copy.md).

**Symptom.** C is lost, and B has deferred one block that A cannot read. A's disk then fails to read 2,048 more blocks, also after their
repair. B serves them. `force-recover` keeps A, so reads of all 2,049 fail afterwards. The command states both counts before its
confirmation, but the operator cannot choose B. B's copies stay on its disk until the volume is healthy, and no repair reads them.

**Cause.** `FindBestCopy` compares the counts of deferred blocks first, so one of them outweighs any number of damaged ones.
With the earlier order, B survived and only the deferred block was lost.

**Fix.** No fix has been tried yet. Either order loses blocks in one of the two cases, because only one replica supplies them.

**Test.** `tests/reproductions/history/recovery_keeps_failing_disk.py` is expected to fail.
