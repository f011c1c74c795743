# Hedged reads feed an overload

Status: partly fixed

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
unless it is [a probe](reads_stay_on_slow_replica.md).

**What remains.** A model that tested the store repeated the original run, in which a blkio cgroup limits each of three disks to
10,000 reads/s. After the pause, the cluster serves about 13,000 of 15,000 reads/s for the remaining 12 s, with a p99 of about
3 s. Without a pause it serves 24,000. At that queue depth, the disks execute about 19,000 reads/s, or 1.4 for each client read.

The probable cause, by reading: the cgroup admits a quota in each 100 ms, so a read is either fast or waits for the next period.
`RecordServiceTime` lowers its estimate at each fast answer and resets it when a hedge overtakes, so `AdmitHedge` keeps admitting
hedges. It did not show with three volumes on FUSE disks at a tenth of these rates. No further fix has been tried.
One would first have to confirm that cause, and then estimate the service time over several periods.

**Tests.** `ReplicaReadTest.HedgedReadsDoNotMultiplyTheLoadOfASaturatedLink`, and `tests/reproductions/stress/read_storm.py`, which
is expected to fail. It runs only on a host with the blkio controller of cgroup version 1.
