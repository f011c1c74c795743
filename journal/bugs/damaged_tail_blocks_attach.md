# One damaged byte in an uncommitted entry keeps a volume unavailable

Status: partly fixed

Found by a model that tested the stores, the replicas and the writer under faults.

**Symptom.** A write reaches only replica A, and one byte of it is damaged there. With C down or on a replaced disk, no attach
completes, although A and B have every acknowledged write. `status` says `degraded`, and `force-recover` refuses.

**Cause.** The writer adopts A's log, and B cannot fetch the damaged entry. The writer can choose another log only with a quorum
that excludes A. Recovery corrects a single byte only in the last batch, not in earlier batches or spills.

**Fix.** A store corrects one wrong byte in each block of an uncommitted entry when a peer fetches it. With more damage, waiting is right,
because A and C may have acknowledged the entry. A then reports the entry, `status` says `unavailable` and names it, and `force-recover`
accepts the volume. Dropping the entry was rejected because reads could return old data. Replicating it as damaged was rejected because it
would replace an intact block even if it was never acknowledged.

**Cost.** Extension 23 of `ReplicaStatus`.

**Test.** `StoreFaultTest.S9OneDamagedByteOfAnUncommittedEntryIsCorrected` and `S9DamagedUncommittedEntryIsReportedAndAllowsAForcedRecovery`.

**Still open.** Two or more damaged bytes in one block of the entry still block every attach.
`tests/reproductions/history/damaged_tail_blocks_attach.py` is expected to fail.
