# Hedged reads feed an overload

Status: fixed

Found by a model that tested release 0.1 or read its code.

**Symptom.** Hedged reads triple the load on saturated disks or links, so a brief pause can leave a lasting
overload. After one pause of 0.3 s at half of the disks' capacity, the cluster served about 6,200 of 15,000
reads/s. The test shows the multiplied traffic on a saturated link.

**Cause.** A read that takes over 25 ms is also sent to the other replicas, with no budget, and the surplus
reads are not cancelled.

**Fix.** The writer tracks how long the first member to answer a read took. If even that is long, every member
is overloaded, so a read is hedged only after twice that time. One slow or paused member does not raise it,
because another answers first. A fixed budget of hedges was rejected: a paused node needs all of its reads
hedged at once.

**Cost.** A read that starts within a second of such an overload, and goes to a paused node, is hedged later,
unless it is [a probe](bug-reads_stay_on_slow_replica.md).

**Test.** `ReplicaReadTest.HedgedReadsDoNotMultiplyTheLoadOfASaturatedLink`.
