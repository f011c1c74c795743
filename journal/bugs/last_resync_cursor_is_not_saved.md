# A resync that had copied its last block did not record that

Status: fixed

Found by a model that ran the simulator's fixed seeds after a change of timing.

**Symptom.** `walbd_sim --seed 731` failed with "the survivor of volume1 has no complete copy". A replica had copied its last block, and then lost both peers before the resync ended. It reported complete
blocks, but the record on its disk did not. After a restart, a forced recovery would have treated that last copy as partly resynced.

**Cause.** `BlockCopy::SaveCursor` saves the cursor at most once in 100 ms, and skipped the last one too.

**Fix.** The last cursor is always saved. That costs one journal record a resync.

**Test.** Seed 731 of `RandomRunTest.FixedSeedsPassAndReachTheRarePaths`, and seed 99 with `--crc-collisions --read-errors`, failed before the fix and pass with it. No scenario reaches the case on purpose.
