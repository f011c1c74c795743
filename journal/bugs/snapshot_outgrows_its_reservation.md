# A snapshot outgrows its reservation

Status: open

Found by a model that tested snapshots and clones.

**Trigger.** Plain use on a nearly full cluster: a discard of extents of which up to a quarter was rewritten since the snapshot, as by
`mkfs` or `fstrim`.

**Symptom.** Snapshot a full volume of 190 MiB, so that 416 of 448 MiB are reserved. Rewrite 250 blocks of each extent, discard the volume,
and fill it again. Expected: the snapshot takes at most the 190 MiB and the index that it has reserved, and the writes complete. Observed:
it takes 242 MiB, 456 of 448 MiB are reserved, and the writes wait without limit. `status` calls the stores "overcommitted and full".

**Cause.** A delta adopts a whole extent if it needs three quarters of it (`src/store/snapshot_preserver.cc`), although it has already
copied the rest elsewhere. `CountGrowthExtents` (`src/store/snapshot_state.cc`) reserves one extent for each live one.

**Related.** The index entries of writes into holes are not reserved at all: on a fully reserved store, the first fill of an empty volume
with a snapshot stopped at 379 of 383 extents. By reading, a merge adopts by the same rule (`src/store/snapshot_merger.cc`).

**Attempts.** None. An untried fix: reserve four thirds and the index of the whole size, or adopt only while the delta's waste stays within
its reservation.

**Test.** `tests/reproductions/snapshots/snapshot_outgrows_its_reservation.py` is expected to fail.
