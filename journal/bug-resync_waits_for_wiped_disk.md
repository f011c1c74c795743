# A resync waits for a replica whose disk was replaced

Status: open

Found by a model that tested the clients' histories under faults.

**Symptom.** A resync waits forever with all nodes up, if the third replica's disk was replaced. One damaged
block stops the whole volume.

**Cause.** The new store refuses the old replica's id, but `StoreLink` reports that as unreachable, so the
resync keeps waiting.

**Fix.** None. `status` [names the cause](bug-known31_resync_waits.md) and `force-recover`. Treating the refusal, or the
controller's `store lost`, as proof was rejected: a disk that is on its way to another node looks the same, and has the last good copy.

**Test.** `tests/reproductions/history/resync_waits_for_wiped_disk.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
