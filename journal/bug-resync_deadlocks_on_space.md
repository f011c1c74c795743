# A resync waits for space that it would free

Status: open

Found by a model that tested the clients' histories under faults.

**Symptom.** On an overcommitted store, a resync can wait forever for space that it would free later. A guest
trims and writes while one node restarts. That node's resync stops at its store's limit, although the peers
are about half full. When another node stops, the volume hangs.

**Cause.** The copy runs in block order. A block that needs an extent waits ahead of the holes that would free
some.

**Fix.** No fix has been tried yet. One option: discard the source's holes first.

**Test.** `tests/reproductions/history/resync_deadlocks_on_space.py`, which is expected to fail.
