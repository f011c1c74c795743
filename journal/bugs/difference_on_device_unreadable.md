# A difference file on a device cannot be imported

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** An export to a block device exited 0, and its import failed with `continues after its end`.

**Cause.** The reader required the end of the input after the last frame, and a device has none there.

**Fix.** On a device, the reader ignores what follows the last frame, whose chained checksum proves that the file is complete. It still refuses a second
difference file there, and any excess in a file or a pipe, because that would be dropped silently.

**Cost.** None.

**Test.** `test_files_are_imported_from_a_larger_device` in `tests/cluster/test_incremental_backup.py`.
