# `handover end` fences the migrated VM while its plain source is connected

Status: fixed

Found by a model that tested clients.

**Symptom.** A QEMU on TCP or TLS migrates to a VM on a Unix socket. `handover end` runs before the source exits or the
destination writes. It succeeds, and the destination is fenced for good, although the source never writes again.

**Cause.** `UpdateDestination` takes the plain source's attach under the new layout for a sign that it runs. For a VM source it
waits for a write.

**Fix.** A plain source's attach now sets `idle_seq`, like a VM's. The destination waits for the source's claim, and is fenced only if
the log has grown.

**Test.** `test_destination_succeeds_a_source_that_never_wrote_again` and `test_write_of_the_source_after_the_end_fences_the_destination` in
`tests/cluster/test_plain_client_handover.py`.
