# A block repair can put a newer block beneath a lagging log

Status: open

Found by a model that ran the simulator's fixed seeds after a change of timing.

**Symptom.** `walbd_sim --seed 90 --crc-collisions --read-errors` failed with "block 2 holds write 65 and lacks write 74". A replica was paused with two damaged blocks, and fell behind.
It repaired both blocks when it resumed, and lost its peers before it had caught up. A forced recovery then kept it, without a warning that its blocks are from different times.

**Cause, from the trace and the code.** `Repairer::CopyFromPeer` writes the peer's current version of a block. It waits for its own log to reach the peer's commit seq only if the volume has had a snapshot.

**Untried fix.** Always wait. A replica that stays behind would then keep its damaged blocks.
