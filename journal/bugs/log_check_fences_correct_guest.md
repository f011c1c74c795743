# The mark of an unsynced log fences a correct guest

Status: fixed

Found by a model that tested the store.

**Symptom.** The first version of [that mark](reset_before_close_skips_fence.md) took a disk from a correct destination in three cases:

- On QEMU 7.2, the source's gateway restarted without a quorum, and the source exited.
- On QEMU 7.2, a confined gateway restarted after the destination had taken one disk. The source's exit fenced the other disk.
- `handover end` ran during pre-copy, and `takeover` followed the switchover.

**Cause.** A disk counted as unsynced until the gateway had read its record, which needs a quorum and a grant. And a switchover without an open handover
started no epoch, so it left the mark set.

**Fix.** The release tests the mark of its own volume, in the record that it adopts. The VM's other disks are fenced only if the gateway has read the mark.
A switchover or a resume clears the mark without a handover too.

**Cost.** On QEMU 7.2, the other disks of an outdated guest are not fenced if the marked volume has no quorum from the reconnect until the source's exit.

**Test.** `tests/cluster/test_unsynced_log.py`.
