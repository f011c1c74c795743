# Moves between shards keep an unreadable snapshot index from being repaired

Status: fixed

Found by the simulator. No release had it.

**Symptom.** One replica cannot read a snapshot, and does not import it from its peers.

**Cause.** An index counts as lost after 30 s of read errors. A move to another shard loads the replica again, which restarted that timeout.

**Fix.** A replica does not move while the timeout runs. Since then, [none moves](../shard-moves.md) while its store serves.

**Test.** `RandomRunTest.SeedsWithSnapshotsPassAndImportThem`, by `walbd_sim --seed 94 --shards --snapshots`.
