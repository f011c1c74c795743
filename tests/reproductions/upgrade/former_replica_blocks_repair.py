"""Former replicas on a returned node are never deleted and take the space that the repair needs.

Steps: 4 nodes, and two volumes on node0 to node2 that reserve 53% of the cluster (any three nodes
can hold both). node0 is down for longer than node_down_timeout_seconds, its replicas are replaced,
and the cluster is `ok`. Then node1 is lost for good, and node0 returns.
Expected: the controller deletes node0's former replicas, which belong to no layout, and rebuilds
node1's replicas there.
Actual: a former replica is deleted only when its volume is `ok`, and the volume cannot become `ok`
because that replica reserves the space. The volumes stay on two copies without end ("the cluster is
full"), and `node drain node1` is refused.
--control starts node0 before node1 is lost.
"""
from harness import *

with Cluster(nodes=4, journal="8M", store="10G", controller="node_down_timeout_seconds = 3") as c:
    c.stop("node3")
    c.create("v", "3500M", "--count", 2)
    assert c.start("node3")
    client = Client(c, "v-0").fill().go()
    c.show()
    c.kill("node0")
    time.sleep(3)
    assert c.healthy(40), "the replicas of node0 were not replaced"
    if IS_CONTROL:
        assert c.start("node0")
        time.sleep(3)
    c.kill("node1")
    assert c.start("node0")
    expect(c.healthy(70), "every volume has three current replicas on the three running nodes")
    c.show()
    note(c.cli("node", "drain", "node1", "--wait", "--timeout", 5).text)
    note("controller log:\n" + c.log("controller0", 3))
    client.intact()
finish("a returned node takes the replicas of a lost one")
