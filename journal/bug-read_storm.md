# Hedged reads feed an overload

Status: open

Found by a model that tested release 0.1 or read its code.

**Symptom.** Hedged reads triple the load on saturated disks or links, so a brief pause can leave a lasting
overload. After one pause of 0.3 s at half of the disks' capacity, the cluster served about 6,200 of 15,000
reads/s. The test shows the multiplied traffic on a saturated link.

**Cause.** A read that takes over 25 ms is also sent to the other replicas, with no budget, and the surplus
reads are not cancelled.

**Fix.** No fix has been tried yet.

**Test.** `tests/reproductions/stress/read_storm.py`, which is expected to fail. The result depends on timing,
so a pass does not fail the suite.
