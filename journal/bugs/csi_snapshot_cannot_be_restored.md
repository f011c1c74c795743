# A CSI snapshot cannot be restored

Status: fixed

Found by a model that tested the store, on release 0.4.0.

**Symptom.** After four restores of a claim, its snapshots were ready to use, but every restore was refused.

**Cause.** Each restore is a clone. A volume with four ancestors cannot be cloned, and cannot be flattened once it has a snapshot.

**Fix.** The driver flattens a volume with four ancestors when it creates it, and an older one before its first snapshot. If that already has snapshots,
`CreateSnapshot` is refused. Those snapshots can be restored only with `volume export` and `volume import`.

**Cost.** Every fourth restore of a lineage copies the data.

**Test.** `test_every_confirmed_snapshot_can_be_restored` in `tests/cluster/test_csi.py`.
