# The start of a destination ended the source's session

Status: fixed

Found by a model that tested clients. No release had the bug.

**Symptom.** When a migration's destination started, a source with a write of a block and a later write of one of its sectors in flight
lost its connection, and its guest got I/O errors.

**Cause.** The destination's registration is another writer's epoch, after which the source resent all pending entries. The first fix
for [a reverted sector](resend_reverts_sub_block_write.md) ended the session if that was unsafe: for a sub-block write after a
whole-block write of its block, or if a second registration interrupted the resend.

**Fix.** The source no longer resends what the adopted log holds. While nodes of an earlier release run, it may be unable to tell,
and the earlier rule applies.

**Tests.** `HandoverTest.SourceCompletesOverlappingWritesAfterOtherWritersInterruptIt` and `test_destination_start.py`.
