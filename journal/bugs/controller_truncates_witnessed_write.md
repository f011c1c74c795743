# The controller erases a write that only a gateway could prove

Status: fixed

Found by the model that fixed [controller_bypasses_gateway_witness](controller_bypasses_gateway_witness.md), and shown by a model that tested that fix.

**Symptom.** A write is only on node0 and node1. Both crash with the gateway, and node0's disk is rolled back in place without a
`restore_label`. The controller attaches node0 and node2, and node1 returns before any client connects. Its copy of the write was then
erased, so even `force-recover --from node1` served the old content.

**Cause.** The gateway's file of commits proves the write, but the gateway presented it only when a client attached. node1 lacks the commit
mark, so the controller's writer truncated the entry as uncommitted.

**Fix.** `WitnessPresenter` probes the replicas of each volume that has no session on the gateway, and whose members differ in their witnessed positions. It does so after
the gateway's start and after a session's end, until every voter has answered, and again at each restart of a member meanwhile. A session that ends with all members current
records equal positions, and needs no probe. If the probe precedes the controller's epoch, node0 becomes suspect and the volume recovers without an operator. Otherwise both followers
of that epoch become suspect, and node1 keeps the write for a forced recovery.

| Rejected | Why |
|---|---|
| The controller's writer truncates no write after a crash | An idle volume would stay on two copies after a plain power cut |
| A replica keeps the entries that it truncates | They are of no use once later writes have changed its blocks |

**Cost.** A witness has no name, so a gateway with such a volume lists the catalog, at most every 5 s. A gateway that knows of a lost write now makes its idle volume unavailable without a client's attach.

**What remains.** If the gateway is down when node1 returns, the write is lost: no running process can tell it from an unacknowledged one ([the proof](known3_old_disk_votes.md#what-remains)).

**Tests.** `DivergenceTest.R9GatewayWithoutAClient…` and `R1PresentedWitnessAccusesNoDiskAfterAPowerCut`. `tests/reproductions/history/controller_truncates_witnessed_write.py` must pass.
