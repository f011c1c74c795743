"""With the largest node_down_timeout_seconds, a mass outage makes the controller replace replicas
at once.

Steps: 9 nodes in 3 racks, node_down_timeout_seconds = 2147483647 (the maximum, to disable automatic
replacement). One rack's three nodes are killed.
Expected: no replica is replaced.
Actual: every replica of that rack is replaced within seconds, into racks that have another.
--control uses 1000000000.
"""
from harness import *

timeout_seconds = 1000000000 if IS_CONTROL else 2147483647
with Cluster(
    "--nodes-per-rack",
    3,
    nodes=9,
    journal="4M",
    store="1G",
    controller=f"node_down_timeout_seconds = {timeout_seconds}",
) as c:
    c.create("v", "4M", "--count", 9)
    c.kill("node0", "node1", "node2")
    time.sleep(8)
    replaced_count = sum(volume["generation"] > 1 for volume in c.status()["volumes"])
    expect(replaced_count == 0, f"no replica is replaced after 8 s (actual: {replaced_count})")
finish("a mass outage lengthens the timeout")
