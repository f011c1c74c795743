# One damaged block stops a volume while a node is down

Status: open

Found by a model that tested the clients' histories under faults.

**Symptom.** With one node down and one resyncing, one damaged block on the third stops the volume.
Overwriting the block hangs too. Every request of the volume waits, including a write of the damaged block.

**Cause.** The resync [waits for the unreachable replica](resync-from-damaged-source.md), which may have the
last good copy. A write needs the resyncing replica's acknowledgement.

**Fix.** None. The node's log and `status` name the cause and `force-recover`, and the manual no longer advises the overwrite.
Ending the resync with the block marked as unreadable was rejected. The two replicas would then commit without the third, which
the controller may replace, or whose own resync cannot tell its good copy from an outdated one. That needs a version for each
damaged block, which the format lacks.

**Test.** `tests/reproductions/history/known31_resync_waits.py`, which is expected to fail.
