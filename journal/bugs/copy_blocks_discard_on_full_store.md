# A waiting copy blocks a discard on a full store

Status: open

Found by a model that tested snapshots and clones.

**Trigger.** Plain use of a full overcommitted store: one overwrite of a volume with a snapshot, which any file system makes before an
`fstrim`, or a flatten.

**Symptom.** Fill the stores. Overwrite one block that the snapshot of `db` needs, and start to flatten `clone`. Then discard 80 MiB of each
that no snapshot needs. Expected: the discards pass the waiting entries, as they pass writes that wait for a new extent, and free the space.
Observed: both wait without limit.

**Cause.** The gateway's gate asks only for the volume's own extents (`src/writer/space_gate.cc`), so the overwrite is numbered and then
refused for its snapshot charge. A flatten's copies bypass the gate (`src/writer/replicator.cc`). The log is admitted in order.

**Related.** The gate is off at `overcommit_ratio = 1` (`src/store/stored_replica.cc`), although snapshots can fill such a store: see
[group_snapshot_exceeds_capacity](group_snapshot_exceeds_capacity.md).

**Attempts.** None. An untried fix: let a grant of space cover the snapshot charge, and send a flatten's copies through the gate.

**Test.** `tests/reproductions/snapshots/copy_blocks_discard_on_full_store.py` is expected to fail.
