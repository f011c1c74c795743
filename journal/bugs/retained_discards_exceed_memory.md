# Discards took a node over its memory budget

Status: fixed

**Found by** a model that tested the store (`retained_discards_exceed_memory`).

**Symptom.** While a peer was down, 20 million discards of one guest took a node to 2,661 MiB, against a budget of 2,304 MiB.

**Cause.** Only the journal's size limited the entries in memory, both the unflushed ones and those retained for a peer. A discard takes 42
bytes of journal and about three times that in memory.

**Fix.** Each kind is limited to as many entries as the journal has blocks, and at least 65,536. `RetentionWindow` frees the oldest
rounds' entries, and a discard waits for admission while the unflushed ones are at their limit.

**Cost.** A peer that misses more entries than that needs an incremental resync instead of a replay.

**Tests.** `DiscardLoadTest.RetainedEntriesAreLimited` and `UnflushedEntriesAreLimited`.
