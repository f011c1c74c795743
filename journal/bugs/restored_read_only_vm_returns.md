# A restored read-only VM reads a volume that was written meanwhile

Status: fixed

Found by a model that tested clients.

**Symptom.** A VM with a `--read-only` disk is saved. Another VM writes the volume and exits. The first VM is restored without a
handover, on either front end, and reads the new content beside its caches of the old. A writable disk is refused in that case, and so
is a read-only disk that reconnects.

**Cause.** `VmTracker::Attach` gives a reader no `VmConditions`, so it needs no handover. It compares `last_writer_session_id` only with
the value that the same process has seen, and the new process has none, although `was_migrated` or `is_incoming` is set.

**Fix.** An incoming reader needs a handover to its gateway that began before it connected, and under which no writer has attached.
`handover start` now accepts the gateway that already serves read-only VMs.

**Cost.** Restoring a read-only VM, or migrating it within one host, needs a handover even if nothing was written.

**Tests.** The two restore tests in `tests/cluster/test_read_only_vm_lifecycle.py`.
