# The handover of a read-only disk never counts as complete

Status: fixed

Found by a model that tested deployment and access control (`read_only_migration_keeps_grant`, and `read_only_migration_loses_grant`
for `handover end` while the source still runs).

**Symptom.** After a read-only disk migrates, the old host keeps write access. If the source still runs,
`handover end` blocks the migrated VM instead. Each former host of the VM keeps its grant, and can overwrite
the volume. If `handover end` runs while the source's QEMU exists, it removes the destination's grant, and the
migrated guest's reads wait.

**Cause.** A read-only destination is not recorded and never writes, so `SettleHandover` takes the handover
for cancelled.

**Fix.** A gateway lists its read-only VMs in its record in etcd (`controller/read_only_vms.h`). The handover is complete if such a
destination has outlived the source. While both run it stays unsettled, and both grants remain.

**Cost.** A write to etcd when a read-only VM attaches or exits. A gateway of 0.2 lists none, so the destination's must be upgraded.

**Test.** `test_read_only_migration_grants.py`.
