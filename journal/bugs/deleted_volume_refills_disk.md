# A deleted volume's journal entries fill the file system again

Status: fixed

Found by a model that tested the store.

**Symptom.** After the volume that filled a file system is deleted, its backlog fills it again. The command
exits 0. Seconds later every other volume's writes wait again.

**Cause.** The deleted replica is discarded once. The flusher then flushes its backlog, and preallocates
extents for it, before it reaches the deletion.

**Fix.** The flusher writes and preallocates nothing for a replica that has been discarded. The discard is repeated while
writes find no space, which covers the round that was already planned.

**Test.** `DeviceFaultTest.S7BacklogOfADiscardedReplicaIsNotWritten`.
