# A resync waits for a replica whose disk was replaced

Status: open

Found by a model that tested the clients' histories under faults.

**Symptom.** A resync waits forever with all nodes up, if the third replica's disk was replaced. One damaged
block stops the whole volume, and `status` advises bringing back an unreachable node.

**Cause.** The new store refuses the old replica's id, but `StoreLink` reports that as unreachable, so the
resync keeps waiting.

**Fix.** No fix has been tried yet. One option: let the controller mark the replica as lost in the layout.

**Test.** `tests/reproductions/history/resync_waits_for_wiped_disk.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
