# One waiting read slows every later one

Status: fixed

Found by a model that tested the clients' histories under faults.

**Symptom.** While one read waits for a damaged block, the volume's later reads cost ever more time and
memory. After 40 s a read cost 6 to 15 times the gateway's processor time, and each kept about 300 bytes.

**Cause.** `ReadDispatcher` removes completed reads only from the front of its queue, and scans all of them.

**Fix.** The reads are in a map by id, which each leaves when it completes.

**Cost.** One allocation for each read.

**Test.** `ReplicaReadTest.WaitingReadRetainsNoCompletedReads`.
