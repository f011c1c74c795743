# A plain source cannot reconnect during a migration

Status: open

Found by a model that tested clients.

**Symptom.** A QEMU on TCP or TLS migrates to a VM on a Unix socket. If the source's gateway restarts after the destination has
started, every reconnect of the running source is refused. Its requests wait until the destination is stopped.

**Cause.** `AdmitPlainClient` admits only the session that was attached before the destination's registration, and a restart makes
a new one.

**Fix.** No fix has been tried yet. One option: record the plain source's gateway, and admit its sessions until the destination
writes.

**Test.** `test_source_reconnects_after_a_gateway_restart` in `tests/cluster/test_plain_client_handover.py`, which is expected to
fail.
