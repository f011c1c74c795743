# A recovery discards the only intact copy of an old block

Status: fixed

Found by a model that tested the store.

**Symptom.** A block was damaged on the survivor, and intact and unchanged on a moved disk that was one write behind. After the recovery it gave EIO.

**Cause.** A replica repaired blocks only from a peer at its own commit seq. Beside suspect replicas, the survivor was not scanned at all.

**Fix.** A replica also asks a peer that is behind or suspect, and takes the blocks that match its own stored hashes. The plan scans the survivor beside suspect members too, before it may delete them.

**Cost.** One more request for each failed attempt of a repair. A block whose stored hash is lost too cannot be proven, and former members are not asked.

**Test.** `test_unchanged_block_is_repaired_from_a_replica_that_is_behind` in `tests/cluster/test_recovery_keeps_intact_copies.py`, and
`SurvivorRepairsAnUnchangedBlockFromASuspectReplica` in `tests/sim/scenarios/recovery_content_test.cc`.
