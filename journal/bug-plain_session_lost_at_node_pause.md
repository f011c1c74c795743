# A pause of the nodes gives a connected plain client's volume to another gateway

Status: open

Found by a model that tested clients.

**Symptom.** All nodes pause for 8 s. A client of another gateway that waited meanwhile attaches, and the connected owner is disconnected,
although its gateway was never silent. After a pause of 3 s the other client is refused.

**Cause.** The silence timeout closes the connections to the stores, which ends the claims. A replica
[reserves itself](bug-plain_session_lost_at_node_restart.md) for the last session only when its store starts.

**Fix.** No fix has been tried yet. One option: reserve the replica also after a stall of its store's loop.

**Test.** `tests/cluster/test_paused_nodes_keep_session.py`, which is expected to fail. The result depends on timing, so a pass does not fail the suite.
