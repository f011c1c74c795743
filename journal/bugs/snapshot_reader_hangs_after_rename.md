# A snapshot's reader hung after a rename

Status: fixed

**Found by** a model that tested the store.

**Symptom.** Once the renamed volume's replicas had moved, the reads of an open snapshot export waited without limit.

**Cause.** The gateway refreshed the layout by the export's name.

**Fix.** It finds the record by the id, and so does `volume export --snapshot`.

**Cost.** See [the clones](restore_orphans_clones.md).

**Test.** `RenamedVolumeTest.SnapshotReaderRefreshesItsLayoutByTheId`.
