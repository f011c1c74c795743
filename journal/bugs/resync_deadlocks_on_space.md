# A resync waits for space that it would free

Status: fixed

Found by a model that tested the clients' histories under faults.

**Symptom.** On an overcommitted store, a resync can wait forever for space that it would free later. A guest
trims and writes while one node restarts. That node's resync stops at its store's limit, although the peers
are about half full. When another node stops, the volume hangs.

**Cause.** The copy runs in block order. A block that needs an extent waits ahead of the holes that would free
some.

**Fix.** A resync [first discards the source's holes](resync_after_discard.md) in runs of changed blocks of
1 MiB and more. If it [runs out of space](stuck_resync_blocks_other_resyncs.md) anyway, its next attempt
looks up every changed block. Doing that always would list a large volume's whole allocation for a few
scattered writes.

**Test.** `ResyncDiscardTest.S8ResyncFreesTheSpaceThatItsCopiesNeed`.
