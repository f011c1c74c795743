# Reads that wait for one block stop every other read of the volume

Status: fixed

Found by a model that tested the store.

**Symptom.** A block is damaged on two replicas, and the third is down or its disk fails every read. Once 16 MiB of reads that include the block
are waiting, reads of intact blocks wait too, on every connection. An overwrite of the block ends the wait. With the unreadable disk,
those reads [failed before](brief_read_errors_fail_read.md).

**Cause.** A waiting read keeps its share of `kMaxSentBlocks`, and `ReadDispatcher::Dispatch` sends nothing beyond that limit.

**Fix.** A read returns its share once a replica has reported damage for it. The gateway's memory budget still bounds such reads.

**Cost.** More than 16 MiB of reads can now be retried twice a second. A connection whose own 64 MiB are waiting still accepts no further request.

**Test.** `ReplicaReadTest.S9WaitingReadsDoNotDelayOtherReads`. The finder's script passes too.
