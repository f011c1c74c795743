# A deleted volume's journal entries fill the file system again

Status: open

Found by a model that tested the store.

**Symptom.** After the volume that filled a file system is deleted, its backlog fills it again. The command
exits 0. Seconds later every other volume's writes wait again.

**Cause.** The deleted replica is discarded once. The flusher then flushes its backlog, and preallocates
extents for it, before it reaches the deletion.

**Fix.** No fix has been tried yet. One option: skip a replica's writes once its deletion is durable.

**Test.** `tests/reproductions/store/deleted_volume_refills_disk.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite.
