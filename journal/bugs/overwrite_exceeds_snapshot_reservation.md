# An overwrite needs two extents more than a snapshot reserves

Status: open

Found by a model that tested the store. Release 0.4.0 has it too.

**Trigger.** Plain use on a store with less than two extents (8 MiB) of unreserved space: nearly every block of a volume with a snapshot is overwritten.

**Symptom.** Snapshot a full volume of 48 MiB, so that 131 of 131 MiB are reserved, and overwrite it. The last writes wait without limit, although only 95 MiB are allocated.

**Cause.** By reading: `SnapshotReserve::TryReserve` asks for a whole data extent and a whole index extent for the admitted entries, even if the delta's open extents have room. `CountGrowthExtents` reserves each of them once.

**Attempts.** None. An untried fix: reserve two more extents for the newest snapshot.

**Test.** `tests/reproductions/snapshots/overwrite_exceeds_snapshot_reservation.py` is expected to fail.
