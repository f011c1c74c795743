# The controller replaces an unreadable disk that has the only copy of some writes

Status: fixed

Found by a model that tested the [repair beside an unreadable disk](unreadable_disk_blocks_repair.md) together with
[deferred blocks](known31_resync_waits.md).

**Symptom.** One disk fails every read for longer than `node_down_timeout_seconds`, one is suspect, and the third replica needs a resync. The controller
replaces the first two. When the fault ends, the first disk has every acknowledged write intact, and reading those that the third had missed fails for good.

**Cause.** The third replica defers those blocks and ends its resync. A learner then copies them as damaged, because an unreadable device reports
them as damaged and a suspect replica counts as having no copy. `NeedsReplacement` gives up the unreadable voter although no other member is undamaged.

**Fix.** A learner waits for a block that a peer has deferred, even if every voter has answered, so no replacement finishes. A forced recovery
ends the deferral. An unreadable device also [offers no resync](unreadable_source_invalidates_last_copy.md).

**Test.** `ResyncDamageTest.S9LearnerDoesNotCopyADeferredBlockAsDamaged` and `tests/cluster/test_transient_unreadable_disk.py`.
