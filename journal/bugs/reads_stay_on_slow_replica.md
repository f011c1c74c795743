# After one slow answer, every read waits for a replica with a slow disk

Status: fixed

Found by a model that tested recent fixes of the writer, the replicas and the stores.

**Symptom.** One disk takes 700 ms for a read, and a client's median latency is 1 ms. After a pause of the other two nodes for 1 s, it
is 701 ms for as long as the client reads one block at a time. Release 0.2 returns to 1 ms.

**Cause.** A slow first answer raises `ReadDispatcher::service_time_`, which suppresses the next read's hedge. That read's answer
renews the value. The slow member's avoidance period has ended by then, so it is selected again.

**Fix.** One read is hedged regardless, at most once in a second or in four service times. If a hedge's answer overtakes the first
request, its latency replaces the service time. That costs a saturated cluster up to one more read a second for each volume.

**Test.** `ReplicaReadTest.R15ReadsAvoidASlowDiskAfterAPauseOfTheOtherNodes`.
