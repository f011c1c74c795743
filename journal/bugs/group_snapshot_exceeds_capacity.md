# A group snapshot reserves more than the capacity

Status: open

Found by a model that tested snapshots and clones.

**Trigger.** Plain use: no fault, and the default `overcommit_ratio` of 1.

**Symptom.** Fill three volumes of 79 MiB on stores with 115 MiB unreserved. Run `snapshot create data0 data1 data2 backup`. Overwrite them,
then write a fourth volume that has no snapshot. Expected: `no_space`, as for the second of three separate commands. The fourth volume has
reserved its full size, so its writes complete. Observed: exit 0, and 686 of 527 MiB are reserved. The writes of `data1`, `data2` and the
fourth volume wait without limit. `status` calls the stores "overcommitted and full".

**Cause.** `src/controller/snapshot_creation.cc` asks each replica separately, and `src/store/stored_snapshot_set.cc` checks without holding
anything. The reservation starts only with the marker's flush, so up to 64 volumes count the same free space.

**Related.** By reading: concurrent commands for different volumes, a `volume create` or `resize` before the marker's flush, and a member
that is down, which is not asked.

**Attempts.** None. An untried fix: let the check hold the extents until the marker is flushed or the request ends, as `ReserveBlocks` does
for a resize.

**Test.** `tests/reproductions/snapshots/group_snapshot_exceeds_capacity.py` is expected to fail.
