# A vhost-user disk that is plugged again hangs

Status: open

Found by a model that tested virtual machines.

**Trigger.** Plain use: any gateway reload or restart while the disk was plugged, however long ago. QEMU 7.2 and 10.

**Symptom.** Reload the gateway. Unplug a vhost-user disk, let another VM write the volume, and plug it into the first VM again. Expected:
the new device works, as it does without the reload. Observed: `device_add` succeeds, and every request waits forever. `volume info` advises
"stop the VM, and boot the guest again", and names no `+N` export.

**Cause.** `src/gateway/vm_registry_processes.cc` sets `was_interrupted` for every disk at a start, and nothing clears it. That file then
keeps the old version after a proven vhost-user unplug. Only an NBD reconnect is ambiguous.

**Related.** By reading, a rollback of the unplugged volume has the same effect, and so has a read-only disk whose image is updated.

**Attempts.** None. An untried fix: ignore `was_interrupted` for a vhost-user unplug, and do not set it for a connection that a reload has
kept.

**Test.** `tests/reproductions/vm/replugged_vhost_user_disk_hangs.py` is expected to fail.
