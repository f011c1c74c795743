# `volume verify` passes although a resyncing replica lacks the newest write

Status: fixed

Found by a model that tested [the fix for unreachable peers](verify_ignores_unreachable_peers.md). Release 0.2 has it too.

**Symptom.** No controller runs. A node stops during a resync, and the gateway is killed right after it acknowledges a write. The node returns, and a
`volume verify` that starts during its resync prints "the replicas are identical". `force-recover` from that node alone then returns the block's old content.

**Cause.** `WaitForCompleteLogs` checked only the replicas that could serve. The comparison waited for the resync, and covered only the entries known to be committed.

**Fix.** `WaitForCompleteLogs` waits until all three replicas can serve.

**Cost.** That wait reads the record, so the command now fails if etcd becomes unavailable during the resync, as it does at its start.

**Test.** `test_verify_fails_if_a_resyncing_replica_lacks_a_write` in `tests/cluster/test_verify_with_paused_peers.py`.
