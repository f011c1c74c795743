# A restored NBD VM returned after another writer

Status: fixed

**Resolution.** A guest now carries its volume's version, and the replicas admit only the current one
([design](../guest-versions.md)). Tested by `test_restore_after_another_writer_is_refused` in `tests/cluster/test_vm_restore.py`,
`test_restore_checks_a_disk_that_the_monitor_has_added` in `tests/cluster/test_vm_restore.py`. The rest of this file describes the
earlier design and its tests.

Found by reading, and shown by a model that tested virtual machines (`known1_restored_nbd_vm_returns`). A saved VM was restored after
another VM had written its volume, and wrote with outdated caches.

NBD does not show that a guest has run before, so the new process attached like a booting one. QEMU's command line does show it: a disk
that it names together with `-incoming` now needs a handover, as on vhost-user. The entry stays listed after an unplug, so that plugging the
volume again needs none.

Cost: restoring an NBD VM needs `handover start`, which is the operator's statement that nothing has written since.

Tests: `test_saved_nbd_vm_is_not_restored_without_a_handover` in `tests/cluster/test_vm_handover.py`, and `tests/cluster/test_vm_identity.py`.

**Disks added by the monitor.** A disk that a QEMU with `-incoming defer` adds in its first 60 s needs a handover too. libvirt always defers, but names
every disk in the command line, so a QEMU with its `charmonitor` is exempt. Cost: another QEMU cannot hot-plug a new NBD disk in that time. The
tests are in `tests/cluster/test_unverified_guests.py`.

**What remains.** A disk that is added later, or by a QEMU that `/proc` hides, attaches a free volume without a handover. The gateway sees the same
command line and the same NBD messages as for a hot plug after a migration, so without the limit such a QEMU could never hot-plug a disk. `+N` cannot
mark the hot plug, because the next restore adds that disk under the same name. The expected failure is the case of 60 s of
`test_restored_vm_that_adds_its_disk_by_the_monitor_is_refused`, in the same file.

**vhost-user with used indexes of 0.** There the gateway recognizes a guest that has run by a used index above 0. A guest that wrote, reset its device
and was saved before its next request was restored without a handover, and overwrote a later VM's block. Without the reset, it is refused.
Its rings equal those of a booting guest. The trigger of `tests/cluster/test_restore_after_device_reset.py` is expected to fail.

**Failed attempt.** Applying the `-incoming` rule to a writable vhost-user disk refused that guest, and passed the VM tests. But it
[refused a correctly migrated VM that plugged its disk again](migrated_vm_cannot_replug_vhost_user.md), and once a guest that started its driver only after
its handover and a reboot. It was reverted. The gateway would have to remember that the process has had a handover, for as long as it runs.
