# A far slower replica never catches up

Status: open

Found by the models that built and checked walbd, and recorded in its manual or journal.

**Symptom.** A far slower replica stays behind under load, if no other node can take it or only the gateway's
path is slow. The volume has two copies for as long as its write rate exceeds the replica's. Under saturating bulk writes, it also
happens on [a healthy node that is busier than its peers](../slow-replica.md#a-healthy-node-with-more-load-than-its-peers).

**Cause.** Writes do not wait for such a replica, and the controller replaces it only if another node can take
it and few nodes are slow.

**Fix.** Three other ways to detect it were [rejected](../slow-replica.md). Pacing a volume to its share of a busier store was built, and reverted because clients then followed a slow path.

**Test.** `tests/reproductions/store/slow_replica_stays_behind.py`, which is expected to fail. The result
depends on timing, so a pass does not fail the suite. `UnevenLoadTest.MemberOnABusierNodeStaysCurrent` is the expected failure of the busier node.
