# A running VM read older data just after a forced recovery under an open handover

Status: fixed

Found by a model that tested the store.

**Symptom.** A VM runs at the destination of a handover or takeover that is still open. After `force-recover` from a replica that missed it,
the VM reconnects and reads older data. It was refused a second later.

**Cause.** The two new replicas are a quorum, and have no ownership record until an attach. The standby session took their sample as admission,
and served the read through a maintenance writer, which refuses no client.

**Fix.** A standby that has seen no record samples the quorum again after that writer has attached, and reads only if the sample admits it.

**Cost.** One more round trip before such a read.

**Test.** `tests/cluster/test_standby_after_recovery.py`. The bug is a race: the test failed in 3 of 12 runs without the fix, and in none of 60 with it.
