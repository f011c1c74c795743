# A volume shrank below acknowledged writes after `catalog rebuild`

Status: fixed

**Found by** a model that ran leads from a reading of the code.

**Symptom.** A resize had reached one replica, whose store was absent from the rebuild. It returned, the client wrote beyond the old size, and the controller then delivered the
rebuilt layout with the old size.

**Cause.** The rebuild skipped generations in etcd only, and a replica accepted any later layout, whatever its size.

**Fix.** The rebuild delivers its layout to the members that answer. A replica refuses a smaller size and reports its own, and the controller writes the next generation with the larger
one. If a quorum already has the smaller size, no write beyond it was acknowledged: the controller then reserves the space first, and replaces the larger replica if that fails.

**Cost.** None. A node of 0.2 still accepts a smaller size.

**Tests.** `ResizeTest.LaterLayoutDoesNotShrinkAWrittenVolume`, `ResizeTest.ResizeOnAStoreThatWasAbsentFromARebuildTakesEffect`, and
`CatalogRebuildTest.AbsentStoreNeedsTheOptionAndAQuorumAndSkipsGenerations`.

**Reproduction.** `volume resize` now [reserves the size first](concurrent_resize_hangs_volume.md), and fails in the
script's partition, so the adapted script starts the partition once etcd has recorded the size. The write beyond the old size
then fails, and the script repeats it after the controller's start.
