# A restored read-only VM reads a volume that was written meanwhile

Status: open

Found by a model that tested clients.

**Symptom.** A VM with a `--read-only` disk is saved. Another VM writes the volume and exits. The first VM is restored without a
handover, on either front end, and reads the new content beside its caches of the old. A writable disk is refused in that case, and so
is a read-only disk that reconnects.

**Cause.** `VmTracker::Attach` gives a reader no `VmConditions`, so it needs no handover. It compares `last_writer_session_id` only with
the value that the same process has seen, and the new process has none, although `was_migrated` or `is_incoming` is set.

**Fix.** No fix has been tried yet. One option: require a handover for an incoming reader, as for a writer.

**Test.** `test_restored_read_only_vm_does_not_read_after_a_writer` in `tests/cluster/test_read_only_vm_lifecycle.py`, which is expected to fail.
