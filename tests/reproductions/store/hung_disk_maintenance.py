"""A disk whose writes never return is not replaced, and `safe-to-stop` ignores it.

Steps, with node_down_timeout_seconds = 5 and a spare node: node0's writes hang (not with
--control), while another volume keeps writing. After 25 s, run `safe-to-stop node1`, stop node1 if
that is approved, and write to the idle volume.
Expected: the stop is refused, or the write completes.
Actual: it is approved, and the write waits.
"""
from faulty_file_system import *

with Cluster(
    nodes=4,
    journal="8M",
    start=False,
    controller="node_down_timeout_seconds = 5\nrebalance = false",
) as cluster:
    mount_faulty_file_systems(cluster, ["node0"])
    assert all(map(cluster.start, ["etcd0", "controller0", "node0", "node1", "node2", "gateway0"]))
    cluster.create("busy")
    cluster.create("idle")
    idle_client, busy_client = (
        Client(cluster, "idle", 256).fill(),
        Client(cluster, "busy", 256).fill().go(),
    )
    assert cluster.start("node3")
    if not IS_CONTROL:
        set_fault(cluster, "node0", "hang-writes", True)
    time.sleep(25)
    assert busy_client.halt()
    cluster.show()
    busy_client.close()
    note(cluster.cli("volume", "delete", "busy", "--yes", "--force").text)
    if cluster.cli("node", "safe-to-stop", "node1").returncode == 0:
        cluster.stop("node1")
        expect(
            within(15, lambda: idle_client.write(0, 1)) is True,
            "a write completes after the approved stop",
        )
finish("hung disk")
