# `takeover` and `detach --force` do not fence a read-only VM

Status: open

Found by a model that tested clients.

**Symptom.** A VM has a `--read-only` disk, on either front end. `volume takeover --to` its own gateway exits 0, and so does `volume detach --force`.
QEMU reconnects and gets the volume back, after the detach only on a trusted gateway. The VM that should replace it then fails to start on NBD, and waits
on vhost-user. The manual says that the old process never gets the volume back. No data is lost. Release 0.2 behaves alike.

**Cause.** `Decider::Revoke` fences the VM that the ownership record names, and the record names no read-only VM. The command only ends the session.
At the reconnect, `VmTracker::Attach` compares `last_writer_session_id`, which the command has not changed.

**Fix.** No fix has been tried yet. A revocation could change `last_writer_session_id`, as a forced recovery does. With `--from`, it must spare the readers of other gateways.

**Test.** `tests/cluster/test_read_only_vm_takeover.py`. Its trigger is expected to fail.
