"""A disk that fails every read stays `current`, and is never replaced.

Steps, with node_down_timeout_seconds = 5 and a spare node: every read of node0's disk returns EIO
(not with --control), and a client reads the volume for 30 s.
Expected: node0's replica is replaced, or the health is not `ok`.
Actual: the replica is `current`, and the health is `ok`.
"""
from faulty_file_system import *

with Cluster(
    nodes=4,
    journal="8M",
    start=False,
    controller="node_down_timeout_seconds = 5\nrebalance = false",
    node="scrub_interval_seconds = 1",
) as cluster:
    mount_faulty_file_systems(cluster, ["node0"])
    assert all(map(cluster.start, ["etcd0", "controller0", "node0", "node1", "node2", "gateway0"]))
    cluster.create("volume")
    client = Client(cluster, "volume", 8192).fill()
    assert cluster.start("node3")
    if not IS_CONTROL:
        set_fault(cluster, "node0", "fail-reads", True)

    def is_fault_handled():
        assert client.audit() == 0
        return all(
            replica["node"] != "node0" or not replica["current"]
            for replica in cluster.replicas("volume")
        )

    is_handled = wait_for(is_fault_handled, 30, 1)
    expect(
        IS_CONTROL or is_handled or not cluster.healthy(3),
        "the unreadable replica does not count as healthy",
    )
    cluster.show()
finish("unreadable disk")
