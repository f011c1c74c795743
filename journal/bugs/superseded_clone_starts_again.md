# A superseded clone started again

Status: fixed

Found by a model that tested [an attempted fix](full_disk_at_first_start.md), which caused it.

**Symptom.** A clone with a node's name and address stops serving when the original returns. If the original was stopped within 15 s, the clone
started again and served its outdated disk.

**Cause.** The node took a missing liveness key as proof that no process held the other claim. That key was on the clone's own lease, which its
stop had revoked.

**Fix.** The restart was reverted. A superseded node exits.

**Test.** `tests/cluster/test_superseded_clone.py`.
