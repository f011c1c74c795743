# `volume verify` skips the blocks that an unfinished snapshot has preserved

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** `snapshot create` is killed after its marker has committed. An older snapshot's block is then overwritten, and its preserved copies are damaged. `volume verify` exits 0. Without
the interruption it names only the newer snapshot, although the older one is unreadable too.

**Cause.** It compared only each snapshot's own delta, skipped a snapshot that was not confirmed, and attributed a bad block to the delta that had it.

**Fix.** A snapshot's blocks end at the next snapshot that was compared. A bad block counts for each older snapshot, until one has its own version. That includes a bad block of the volume.

**Cost.** None.

**Test.** `VerifyNamesEachSnapshotThatReadsABadBlockOfALaterOne`.
