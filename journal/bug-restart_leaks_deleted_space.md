# A restart during a deletion leaves the space allocated

Status: open

Found by a model that tested the store.

**Symptom.** A node restart during a deletion leaves the data in the store's file. Deleting a large thin
volume can time out. `status` shows the space as free, but the file keeps it, with the deleted data. On
release 0.1, a deletion of a large thin volume also gave up after 10 s, which has not been seen since.

**Cause.** Freed extents are discarded from a queue in memory, and recovery marks them free without a discard.

**Fix.** No fix has been tried yet. One option: discard the free extents in the background after a start.

**Test.** `tests/reproductions/store/restart_leaks_deleted_space.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
