# A reload in a migration's switchover hangs the disk

Status: open

Found by a model that tested virtual machines.

**Trigger.** QEMU 7.2, vhost-user, and a reload of the source's gateway while the guest is stopped for the switchover. It first showed by
chance, with `virsh migrate` and `systemctl reload`.

**Symptom.** Migrate a Linux guest under load. Send SIGUSR2 to the source's gateway in the state `pre-switchover`, and continue the
migration. Expected: the migration completes, or fails and the guest continues with its disk. Observed: the migration fails and the guest
runs, but no request completes (40 s under libvirt), although the gateway has attached the volume again. QEMU logs "vhost start failed".
`stop` and `cont` end the hang. In about a third of the runs, the source's QEMU aborts instead (SIGABRT under `vm_start` and
`virtio_set_status`), so the guest runs nowhere. A reload earlier in the migration only fails it. QEMU 10 (`--qemu 10`) does not hang.

**Cause.** `Device::Save` (`src/gateway/vhost_user/device_saving.cc`) closes a device that has a dirty log. QEMU 7.2 then meets the closed
socket with a stopped device.

**Attempts.** None. An untried fix: save the log's descriptor too, or postpone the reload while a device has a log.

**Test.** `tests/reproductions/vm/reload_in_switchover_hangs_disk.py` is expected to fail.
