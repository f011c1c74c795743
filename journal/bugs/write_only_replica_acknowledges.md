# A disk that fails every read counted as the second copy of a write

Status: fixed

Found by a model that followed leads.

**Symptom.** One disk had failed every read for over 15 s, and another node was down. A write was acknowledged with one readable copy.

**Cause.** Such a replica [must vote](unreadable_disk_blocks_repair.md), or it could not be replaced. Its progress did not tell the writer of the fault.

**Fix.** `Progress::is_write_only`. The writer counts that member only for the start of an epoch, and numbers no client's write while the other members are no quorum.

**Cost.** Writes wait until the disk reads again, the other node returns, or a replacement has been copied. Reads continue. `status` calls the volume `degraded` meanwhile.

**Writes in flight.** Those that are in the log when the second member fails commit with the next epoch's start, which may need the vote of the write-only member. The first fix acknowledged them then.
`LogWindow` now holds their callbacks until a quorum of readable members has them.

**Tests.** `WriteOnlyVoterTest.WriteWaitsForASecondReadableCopy` and `WriteInFlightAtTheSecondFailureWaitsAcrossAnEpoch`.
