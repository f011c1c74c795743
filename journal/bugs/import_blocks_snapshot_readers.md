# An incremental import or a rollback blocked the volume's snapshots

Status: fixed

**Found by** a model that tested the store.

**Symptom.** `volume export --snapshot` and NBD clients were refused with `is being rolled back`.

**Cause.** Snapshots used the lookup of the live blocks.

**Fix.** `Catalog::LookUpVolume` takes a `LookupTarget`.

**Cost.** None.

**Test.** `RenamedVolumeTest.SnapshotIsServedDuringARollback`.
