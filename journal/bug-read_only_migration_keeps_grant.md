# The handover of a read-only disk never counts as complete

Status: open

Found by a model that tested deployment and access control.

**Symptom.** After a read-only disk migrates, the old host keeps write access. If the source still runs,
`handover end` blocks the migrated VM instead. Each former host of the VM keeps its grant, and can overwrite
the volume. If `handover end` runs while the source's QEMU exists, it removes the destination's grant, and the
migrated guest's reads wait.

**Cause.** A read-only destination is not recorded and never writes, so `SettleHandover` takes the handover
for cancelled.

**Fix.** No fix has been tried yet. One option: record a read-only destination, and complete the handover when
it outlives the source.

**Test.** `tests/reproductions/field/read_only_migration_keeps_grant.py` and
`tests/reproductions/field/read_only_migration_loses_grant.py`, which are expected to fail.
