# A gateway polls etcd for volumes that were deleted long ago

Status: fixed

Found by a model that tested the fix of [controller_truncates_witnessed_write](controller_truncates_witnessed_write.md), which introduced it.

**Symptom.** After an upgrade from 0.4, an idle gateway listed the whole catalog again and again, and sent four reads each time for each of 100 deleted volumes.
The interval grows to 10 minutes, and the lookups never ended.

**Cause.** `WitnessPresenter` dropped a witness only if its volume had a tombstone, which the controller trims after a day or two. Release 0.4 ends nearly every session
with unequal positions, so each volume that it wrote is pending.

**Fix.** After three failed lookups, the presenter lists the catalog once more. If that is confirmed and lacks the volume, it drops the witness from memory.

**Cost.** If a later `catalog rebuild` restores such a record, the gateway presents its witness only at the next attach or start. Each start of the gateway repeats the three lookups.

**Test.** `DivergenceTest.WitnessOfAVolumeWithoutRecordOrTombstoneIsDroppedOnceEtcdAnswers`.
