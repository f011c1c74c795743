# `takeover` and `detach --force` do not fence a read-only VM

Status: fixed

**Resolution.** A read-only VM is now a holder in the ownership record, like any other VM ([design](../guest-versions.md)). Tested
by `test_forcing_command_fences_a_vm` in `tests/cluster/test_vm_commands.py`. The rest of this file describes the earlier design
and its tests.

Found by a model that tested clients.

**Symptom.** A VM has a `--read-only` disk, on either front end. `volume takeover --to` its own gateway exits 0, and so does `volume detach --force`.
QEMU reconnects and gets the volume back, after the detach only on a trusted gateway. The VM that should replace it then fails to start on NBD, and waits
on vhost-user. The manual says that the old process never gets the volume back. No data is lost. Release 0.2 behaves alike.

**Cause.** `Decider::Revoke` fences the VM that the ownership record names, and the record names no read-only VM. The command only ends the session.
At the reconnect, `VmTracker::Attach` compares `last_writer_session_id`, which the command has not changed.

**Attempt.** `Decider::Revoke` set `last_writer_session_id` to its own session's id if the record had `has_had_read_only_vm`. The test's triggers then
passed in one run, as did the cluster tests of readers and handovers. The change is not applied, because the simulator's seeds and the
repetitions of its tests did not complete. It also fixes the bug only in part:

- One id covers the read-only VMs of all gateways. So the attempt left it unchanged for `detach --force --from`, after which the VM still got the volume back.
- It also left the id unchanged for a takeover to the destination of an open handover, whose VM must stay. By reading, that includes the repetition of an interrupted takeover.
- By reading, a store of release 0.2 drops `has_had_read_only_vm`. Without that condition, a `detach --force` of a plain reader would also fence
  a VM that relies on `known_writer_session_id`.

**Test.** `tests/cluster/test_read_only_vm_takeover.py`. Its trigger is expected to fail.
