# A pause of the nodes gives a connected plain client's volume to another gateway

Status: fixed

Found by a model that tested clients.

**Symptom.** All nodes pause for 8 s. A client of another gateway that waited meanwhile attaches, and the connected owner is disconnected,
although its gateway was never silent. After a pause of 3 s the other client is refused.

**Cause.** The silence timeout closes the connections to the stores, which ends the claims. A replica
[reserves itself](plain_session_lost_at_node_restart.md) for the last session only when its store starts.

**Fix.** A store checks its clock each second. After a gap of 3 s it reserves its replicas for 2 s, as after a clean start.

**Cost.** A new client may wait 2 s after such a pause. A partition still looks like a silent gateway.

**Test.** `tests/cluster/test_paused_nodes_keep_session.py`. A scenario in the simulator passed without the fix, and was dropped.
