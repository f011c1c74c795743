# A discard beside a full store and a resync blocks reads

Status: fixed

Found by a model that tested the store.

**Symptom.** All nodes are up. One overcommitted store is full, a second replica's resync lacks space, and a write waits. Reads work until
the client sends a discard, and then wait too. `status` says `degraded`. A random load on stores of three sizes reached this without any fault.

**Cause.** `DiscardPrioritizer` counts the resyncing replica as one that lacks the waiting write, and [starts an epoch](overcommit_full.md).
That epoch inherits the write from the third replica, so the full store cannot take its start. The resyncing replica can, and
`Attacher::OnPhaseTimer` then waits for the end of that resync instead of adopting another log.

**Fix.** The prioritization was reverted before any release had it. Not counting a resyncing replica fixed the scripted case, but the random load
still blocked its reads in an epoch's start.

**Test.** `test_discard_beside_a_resync_without_space_does_not_block_reads` in `tests/cluster/test_overcommit.py`.
