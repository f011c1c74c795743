# A restart blocks the discard of a volume with a snapshot

Status: open

Found by a model that tested snapshots and clones.

**Trigger.** A full overcommitted store, a volume with a snapshot, and a clean restart of its nodes, which an operator may well try when
writes wait.

**Symptom.** Take a snapshot, and write 80 MiB into holes. Let another volume fill the stores. Restart the nodes one at a time, and discard
the 80 MiB. Expected: the discard completes, as it does without the restart: the snapshot needs none of those blocks, and no write of this
volume is waiting. Observed: it "waits for admission to the journal" without limit, and so would every later write of the volume.

**Cause.** Until the last delta's index is loaded, `ComputeCharge` (`src/store/snapshot_state.cc`) charges every block. Only the flush of an
admitted write, a read of the snapshot or a scrub loads it. A refusal loads just the checksum pages (`src/store/stored_replica.cc`).

**Related.** By reading, overwrites of blocks that are already preserved wait too, and a move between shards has the effect of a restart.

**Attempts.** None. An untried fix: start to load the index when an entry is refused, and wake the replica afterwards.

**Test.** `tests/reproductions/snapshots/restart_blocks_discard_after_snapshot.py` is expected to fail.
