# `handover end` fences the migrated VM while its plain source is connected

Status: open

Found by a model that tested clients.

**Symptom.** A QEMU on TCP or TLS migrates to a VM on a Unix socket. `handover end` runs before the source exits or the
destination writes. It succeeds, and the destination is fenced for good, although the source never writes again.

**Cause.** `UpdateDestination` takes the plain source's attach under the new layout for a sign that it runs. For a VM source it
waits for a write.

**Fix.** No fix has been tried yet. One option: use `idle_seq` for a plain source too, or let `end` refuse in this state.

**Test.** `test_destination_succeeds_a_source_that_never_wrote_again` in `tests/cluster/test_plain_client_handover.py`, which is
expected to fail.
