# A handover excludes a vhost-user source that has not attached yet

Status: fixed

**Resolution.** A guest now carries its volume's version, and the replicas admit only the current one
([design](../guest-versions.md)). Tested by `test_handover_before_the_first_request_of_its_source` in
`tests/cluster/test_vm_commands.py`, `test_guest_first_starts_its_driver_after_the_migration` in
`tests/cluster/test_vm_migration.py`. The rest of this file describes the earlier design and its tests.

Found by a model that tested clients.

**Symptom.** `handover start` runs after a vhost-user VM's start or hot plug, but before its first attach. The guest may be booting or paused, or the
attach may be waiting for nodes that have just restarted. Release 0.2 has all three results too.

- With another gateway as the destination, the source's requests wait until the handover ends or the migration completes.
- If `handover end` then runs while the destination waits for its migration, the source's gateway loses its grant. `volume attach` restores it.
- With the source's own gateway as the destination, a write before the destination's start completes the handover. The migrated guest never gets its disk.

If the volume has never had a writer, and the guest first starts the device after the migration and `handover end`, it is refused for good.
By reading, the destination of such a volume is not recorded. With a volume that was written before, the guest gets its disk.
In one run, such a guest that had migrated under release 0.2 also lost its disk after the upgrade, as "no longer attached". That was not examined.

**Cause.** A device attaches when a queue first starts, so the ownership record names no source. `Decider::AdmitVm` refuses the VM like any other
one outside the destination, and admits it as the destination on that gateway. `CheckHandoverMayStart` cannot tell the volume from that of a saved VM.

**Fix.** No fix has been tried yet. The gateway lists the VM at its handshake, and so knows that it is older than the handover. A fix would
admit such a VM as the source, and must still refuse a second VM that was waiting when the handover started.

**Test.** `tests/cluster/test_handover_before_first_attach.py` shows the first and the third result, and the refusal after `handover end`. Its triggers are expected to fail.
