# A reused snapshot name stops a restore

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** With the manual's weekday names, the eighth file of a chain failed with `already_exists`, exactly like a file that had been imported before.

**Cause.** Each import keeps its snapshot, and the import refused a name that was in use, although it finds its base by content id.

**Fix.** Such a snapshot is imported as `NAME-ID`, with a note. `already_exists` means only that the volume has that content. Deleting or renaming the older
holder of the name would have changed a snapshot that the file does not concern. The manual's recipe deletes each base after its import, which also keeps a long
chain below the limit of 256 snapshots.

**Cost.** None.

**Test.** `test_chain_may_reuse_a_snapshot_name` in `tests/cluster/test_incremental_backup.py`.
