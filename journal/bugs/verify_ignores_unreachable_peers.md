# `volume verify` passes without the newest write if both peers miss a survey

Status: fixed

Found by a model that tested the operator's tools.

**Symptom.** No controller runs. A node is down during a write, and the gateway is killed right after it acknowledges that write. The node returns,
and `volume verify` waits for its replica. If the other two nodes then pause for 5 s, the command prints "the replicas are identical" and exits 0,
although the replica lacks the write. Without the pause it exits 1. No data is lost, and `volume info` shows the replica as behind.

**Cause.** `WaitForCompleteLogs` requires the lower of two positions: the newest at its start, and the newest among the members that can serve in the current survey.
If neither peer answers that survey, the lagging replica is the newest, and the wait ends. The comparison then retries the peers until they answer,
and covers only the entries that a replica knows to be committed.

**Fix.** `WaitForCompleteLogs` also waits while a verified member is unreachable, and takes the required position from the first survey that all of them answer.

**Test.** `tests/cluster/test_verify_with_paused_peers.py`.
