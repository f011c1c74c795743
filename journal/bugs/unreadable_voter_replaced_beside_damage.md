# The controller replaces an unreadable disk that has the last intact copy of a block

Status: fixed

Found by a model that tested the [fix for deferred blocks](unreadable_voter_replaced_with_last_copy.md).

**Symptom.** One disk fails every read for longer than `node_down_timeout_seconds`, one is suspect, and the third replica has a damaged block. The controller
replaces the first two. When the fault ends, the first disk has that block intact, and reading it fails for good.

**Cause.** Since the [unreadable replica votes](unreadable_disk_blocks_repair.md), the controller repairs such a volume. Each learner copies the block as
damaged, because the unreadable device reports it as damaged and a suspect replica counts as having no copy. No replica has deferred it.

**Fix.** A learner does not store a block as damaged while the store of a voter reports a device fault. It waits, as for an unreachable voter.

**Cost.** If that disk is dead, the replacement waits until the block is overwritten, or for `force-recover`.

**Test.** `tests/cluster/test_transient_unreadable_disk.py`, case `damaged-True`.
