# A migrated VM cannot plug its volume as another kind of NBD disk

Status: fixed

Found by a model that tested clients.

**Symptom.** A VM arrives by a migration with a vhost-user or read-only disk, and unplugs it. The free volume is then refused to
it as a writable NBD disk under every export name, as to a migrated guest without a handover. A VM that booted here gets it.

**Cause.** The list of VMs keeps an unplugged incoming disk only if it was a writable NBD disk. Without an entry, `MakeDisk` finds
`-incoming` and the volume in QEMU's command line.

**Fix.** The VM can plug it with a `+N` name, as [after an upgrade](replug_refused_after_upgrade.md).

**Test.** `test_unplugged_volume_returns_as_a_writable_nbd_disk` in `tests/cluster/test_migrated_vm_new_disk.py`.
