# A restored NBD VM returned after another writer

Status: partly fixed

Found by reading, and shown by a model that tested virtual machines (`known1_restored_nbd_vm_returns`). A saved VM was restored after
another VM had written its volume, and wrote with outdated caches.

NBD does not show that a guest has run before, so the new process attached like a booting one. QEMU's command line does show it: a disk
that it names together with `-incoming` now needs a handover, as on vhost-user. The entry stays listed after an unplug, so that plugging the
volume again needs none.

Cost: restoring an NBD VM needs `handover start`, which is the operator's statement that nothing has written since. A QEMU that `/proc` hides, or that
gets its disk by the monitor, is not recognized.

Tests: `test_saved_nbd_vm_is_not_restored_without_a_handover` in `tests/cluster/test_vm_handover.py`, and `tests/cluster/test_vm_identity.py`.

**What remains.** A QEMU with `-incoming defer` that adds its NBD disk by the monitor attaches a free volume without a handover. To the gateway that
is the same as a hot plug after a migration, which must work. Refusing it for the process's first 60 s has not been tried. The expected failure is in
`tests/cluster/test_unverified_guests.py`.
