# A delayed destination takes the volume after the source has withdrawn its switchover

Status: fixed

Found by a model that read the ownership rules, and shown by one that tested it.

**Symptom.** A migration completes. While the source's gateway is down, the source is resumed and starts another migration. The first
destination writes, and its gateway stalls just after it has sampled the switchover. The source's gateway returns and acknowledges a write.
The outdated destination then fences the source, and its write completes.

**Cause.** The source's pre-copy withdraws the switchover without fencing the destination. Only `StandbyWriter` tests
`has_switchover_report`, on its last sample. `AdmitDestination` fences the source without testing the record that the attach has read.

**Fix.** A forced attach that rests on a switchover is refused if its record no longer has one. The session stops, QEMU reconnects, and
the write waits for the source. The rule for a source that has been disconnected for 2 s is unchanged.

**Test.** `OwnershipPolicyTest.ForcedAttachRechecksTheSwitchover` and `tests/cluster/test_withdrawn_switchover.py`.
