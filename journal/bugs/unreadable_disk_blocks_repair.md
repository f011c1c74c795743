# With one unreadable disk and one lost disk, a volume is written and never repaired

Status: fixed

Found by a model that read the [fix for unreadable disks](unreadable_disk_stays_current.md), and shown by one that tested it.

**Symptom.** One replica's disk fails every read, and another's is replaced. A connected client's writes are still acknowledged,
with one readable copy. `status` says that the volume has no quorum and that requests wait. No repair starts, although nodes are spare.

**Cause.** The controller counts a store that reports the fault as unreachable, so it finds no quorum for a layout change.
The writer still counts that store's acknowledgements.

**Fix.** A store also reports whether its faulty device still completes writes. If a volume has a readable copy and needs such a
replica for its quorum, the assessment counts the vote and not the copy. `status` shows `degraded` with one current replica. The
controller replaces the other voter first, because that step needs the vote.

Refusing the store's acknowledgements was rejected: the volume would stop and need `force-recover`, although a repair is possible.

**Cost.** Until the first new replica is current, [writes wait](write_only_replica_acknowledges.md). `force-recover` still treats
the store as unreachable, because the readable replica may lack entries that it cannot fetch.

**Tests.** `WriteOnlyVoterTest`, and `test_unreadable_disk.py` on real processes.
