# The controller replaces an unreadable disk that has the only copy of some writes

Status: open

Found by a model that tested the [repair beside an unreadable disk](bug-unreadable_disk_blocks_repair.md) together with
[deferred blocks](bug-known31_resync_waits.md).

**Symptom.** One disk fails every read for longer than `node_down_timeout_seconds`, one is suspect, and the third replica needs a resync. The controller
replaces the first two. When the fault ends, the first disk has every acknowledged write intact, and reading those that the third had missed fails for good.

**Cause.** The third replica defers those blocks and ends its resync. A learner then copies them as damaged, because an unreadable device reports
them as damaged and a suspect replica counts as having no copy. `NeedsReplacement` gives up the unreadable voter although no other member is undamaged.

**Fix.** None.

**Test.** `tests/cluster/test_transient_unreadable_disk.py`, whose trigger is expected to fail.
