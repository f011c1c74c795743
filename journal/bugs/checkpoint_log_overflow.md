# Small discards overflowed the checkpoint log

Status: fixed

**Found by** a model that tested the store (`checkpoint_log_overflow`).

**Symptom.** After a backlog of discards across extent boundaries, a small store failed with "a checkpoint of N bytes does not fit its log".

**Cause.** A flush round was limited only by its journal bytes. A discard adds 36 bytes to the checkpoint for 42 in the journal, so one
round could take a fifth of the log. The two checkpoints that are prepared during a compaction then left no room for the next snapshot.

**Fix.** A round also ends when its estimated checkpoint reaches 1/32 of the log. Rounds of writes never do.

**Test.** `DiscardLoadTest.BacklogDoesNotOverflowTheCheckpointLog`.
