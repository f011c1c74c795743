# A block repair could put a newer block beneath a lagging log

Status: fixed

Found by a model that ran the simulator's fixed seeds after a change of timing.

**Symptom.** `walbd_sim --seed 90 --crc-collisions --read-errors` failed with "block 2 holds write 65 and lacks write 74". A replica was paused with two damaged blocks, and fell behind.
It repaired both blocks when it resumed, and lost its peers before it had caught up. A forced recovery then kept it, without a warning that its blocks are from different times.

**Cause.** `Repairer::CopyFromPeer` wrote the peer's current version of a block. It waited for its own log to reach the peer's commit seq only if the volume had had a snapshot.

**Fix.** The repair always waits for the log, for at most 3 s. A replica that is still behind then takes only the blocks that match its own stored hashes, so it does not need to catch up to repair an unchanged block.
Replay and flush do not wait for these repairs, and a client reads a damaged block from another replica.

**Cost.** A lagging replica repairs each batch 3 s later. A block that has changed since, or whose hash is lost, stays damaged until the replica has caught up.

**Test.** `RecoveryContentTest.LaggingReplicaRepairsOnlyUnchangedBlocks`.
