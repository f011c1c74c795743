# A plain source cannot reconnect during a migration

Status: fixed

**Resolution.** An incoming VM no longer keeps a plain source out, but the migration itself [is now refused](plain_source_cannot_migrate.md).
Tested by `test_source_reconnects_after_a_gateway_restart`. The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** A QEMU on TCP or TLS migrates to a VM on a Unix socket. If the source's gateway restarts after the destination has
started, every reconnect of the running source is refused. Its requests wait until the destination is stopped. If the source reconnects
before the destination has started, that destination [is refused](known8_handover_admits_wrong_vm.md) and needs a new handover.

**Cause.** `AdmitPlainClient` admits only the session that was attached before the destination's registration, and a restart makes
a new one.

**Fix.** None is safe. A plain client has no identity, so its reconnect looks like any new client of that gateway. Admitting those would
let one write beneath the migrated guest once the source has exited. Fencing the destination at such a write would let any client take a
running VM's disk.

**Tests.** `test_source_reconnects_after_a_gateway_restart` and `test_destination_starts_after_a_restart_of_the_source_gateway` in
`tests/cluster/test_plain_client_handover.py`, which are expected to fail.
