# A reader ends the session of a plain client that waits for two switched stores

Status: fixed

The bug needed a running cluster or a serving store below format version 3, which [no longer exist](../rolling-upgrade-floor.md).
The code and the tests that this file names were deleted with them.

Found by a model that tested [the fix that makes new writers wait](unrecorded_vm_reads_other_writer.md). That fix caused the bug.

**Symptom.** Two of a volume's stores stay at version 1 after the switch from 0.1, and a plain client's write waits for them. `volume export` then attaches the volume,
although [a session](../../docs/nbd.md#sessions) excludes other clients. The plain client is disconnected, and `qemu-io` reports an I/O error. No acknowledged write is lost.
Before the fix, the write did not wait.

**Cause.** `Attacher::WaitForRecordQuorum` releases the session's claims, so that a VM without a record can reconnect. Any other client can attach in that interval.
The waiting session has committed an epoch for its reads, so `Attacher::IsSuperseded` ends it.

**Why it is open.** No fix has been tried. A store of version 1 cannot admit only the VM, and keeping the claims would block that VM.

**Test.** The trigger of `test_waiting_writer_keeps_its_session` in `tests/cluster/test_plain_client_beside_unswitched_stores.py` is expected to fail.
