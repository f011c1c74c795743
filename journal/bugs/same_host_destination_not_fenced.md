# A destination on the source's gateway escapes the fence for lost pages

Status: fixed

Found by a model that tested the store.

**Symptom.** A guest [whose source had no ring after a restart](driver_reset_hides_lost_pages.md) migrates within one gateway. The gateway logs
that it fences the destination, whose waiting write of an outdated buffer is stored anyway. It showed in 2 of 2 runs with etcd paused at the source's exit.

**Cause.** Any session of the source's gateway ends the attachment of a VM that has exited, in `Decider::UpdateRecord`, and that promotes the destination.
Only the release has the fence, and the destination's poll can precede it.

**Fix.** While a destination is recorded and the source has [an unsynced log](reset_before_close_skips_fence.md), other sessions leave the attachment to the release.
The destination's gateway [checks that record for the VM's other volumes](release_fence_is_bypassed.md).

**Test.** `test_destination_on_the_same_gateway_is_fenced` in `tests/cluster/test_source_without_ring.py`, and `OwnershipPolicyTest`.
