# A discard beside a full store and a resync blocks reads

Status: open

Found by a model that tested the store.

**Symptom.** All nodes are up. One overcommitted store is full, a second replica's resync lacks space, and a write waits. Reads work until
the client sends a discard, and then wait too. `status` says `degraded`. A random load on stores of three sizes reached this without any fault.

**Cause.** `DiscardPrioritizer` counts the resyncing replica as one that lacks the waiting write, and [starts an epoch](bug-overcommit_full.md).
That epoch inherits the write from the third replica, so the full store cannot take its start. The resyncing replica can, and
`Attacher::OnPhaseTimer` then waits for the end of that resync instead of adopting another log.

**Attempts.** None.

**Test.** `tests/reproductions/store/discard_on_full_store_blocks_reads.py`, which is expected to fail.
