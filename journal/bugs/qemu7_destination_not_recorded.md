# The writes of a QEMU 7.2 destination waited after a restart of its gateway

Status: fixed

Found by a model that reviewed the tests, when `test_migration.py` failed on a loaded machine.

**Symptom.** The gateway of a vhost-user destination stops before the replicas have recorded that VM. After the migration of a
running guest, the destination's writes wait until the source exits.

**Cause.** QEMU 7.2 reconnects a stopped device without a handshake, and the gateway recorded a destination only at a handshake
or when a queue started. The source's switchover found no destination and was lost.

**Fix.** The gateway also attaches a stopped device if its saved list has the disk as an incoming one of a handover that has never attached.

**Cost.** None. A destination that adds its disk after `-incoming defer` is not covered, and its writes still
[wait for the source](known2_resumed_source_and_destination_write.md).

**Test.** `test_destination_is_recorded_after_its_gateway_restarts` in `tests/cluster/test_vm_switchover.py`.
