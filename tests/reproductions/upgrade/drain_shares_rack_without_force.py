"""A drain without --force puts two replicas in one rack if the rack's other node restarts
meanwhile.

Steps: 6 nodes in 3 racks. `node drain node0` is accepted, because node1 of the same rack can take
every replica. node1 is then down for 10 s, which is far below node_down_timeout_seconds.
Expected: the drain waits for node1. Only --force allows "two replicas of a volume in one rack".
Actual: the queued replicas move to racks that have another. status is `ok` with no warning, and the
loss of one rack makes those volumes unavailable.
--control does not restart node1.
"""
from harness import *

with Cluster(
    "--nodes-per-rack", 2, nodes=6, journal="4M", store="4G", node='resync_bytes_per_second = "8M"'
) as c:
    c.create("v", "4M", "--count", 40)
    for index in range(40):
        Client(c, f"v-{index}", blocks=1024).fill().close()
    time.sleep(2)
    c.cli("node", "drain", "node0", check=True)
    time.sleep(2)
    if not IS_CONTROL:
        c.stop("node1")
        time.sleep(10)
        assert c.start("node1")
    c.cli("node", "drain", "node0", "--wait", check=True)
    assert c.healthy()
    status = c.status()
    racks = {node["name"]: node["rack"] for node in status["nodes"]}
    shared_count = sum(
        len({racks[replica["node"]] for replica in volume["replicas"]}) < 3
        for volume in status["volumes"]
    )
    note("health:", status["health"], status["problems"], status["warnings"])
    expect(shared_count == 0, f"no volume has two replicas in a rack (actual: {shared_count})")
    c.kill("node2", "node3")
    note(
        "unavailable without rack1:",
        sum(volume["health"] == "unavailable" for volume in c.status()["volumes"]),
    )
finish("a drain without --force keeps replicas in distinct racks")
