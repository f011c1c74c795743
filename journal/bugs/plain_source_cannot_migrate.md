# A guest cannot migrate from a plain NBD client to a VM

Status: open

Found by a model that ported the tests of handovers. Release 0.3 permitted this migration under a handover.

**Symptom.** A QEMU on TCP with a plain export name migrates to a QEMU on a gateway's Unix socket. The migration fails at `Load`, and the source
keeps running. The error advises `handover start --unverified`, although the migration also fails under such a handover.

**Cause.** The source's token does not name the volume, because the source is no holder. The destination cannot join on the operator's word
either while the plain client has the volume: a successor needs a holder as its predecessor.

**What to do.** Save the guest, stop its QEMU, and restore it under `handover start --unverified`. Or use named attachments on both hosts.

**Tests.** `test_vm_succeeds_a_plain_source` in `tests/cluster/test_plain_client_handover.py`, which is expected to fail.
`test_guest_of_a_plain_source_needs_an_unverified_handover` and `test_saved_guest_of_a_plain_source_is_restored_as_a_vm` there show the
refusal and the remedy.
