"""A volume with two intact, current replicas stays unavailable after two failures in a move's last
step.

Steps, on six nodes: drain a member of an attached volume. Brief pauses of the controller and the
gateway hold the joint layout open. Kill the new replica's node and one of the three original
members.

Expected: I/O continues on the two original members, at the latest after node_down_timeout_seconds
(5 s).
Actual: a write has not completed after 60 s, and the volume is unavailable.
--control leaves out the drain, and kills a member and a node without a replica.
"""
from scenario import *

with Cluster(
    nodes=6, controller="node_down_timeout_seconds = 5", node='resync_bytes_per_second = "16M"'
) as cluster:
    cluster.create("volume")
    handle = cluster.connect("volume")
    fill_volume(handle, 0, 10240, "data")
    drained, failed, _ = members = get_member_nodes(cluster, "volume")

    def find_role(role):
        return next(
            (replica for replica in cluster.replicas("volume") if replica["role"] == role), None
        )

    if IS_CONTROL:
        new_node = next(name for name in cluster.nodes if name not in members)
    else:
        cluster.cli("node", "drain", drained, check=True)
        assert wait_for(
            lambda: (find_role("learner") or {}).get("resync_remaining_blocks"), 20, 0.02
        )
        cluster.signal(signal.SIGSTOP, "controller0")
        assert wait_for(lambda: find_role("learner")["current"], 20, 0.05)
        cluster.signal(signal.SIGSTOP, "gateway0")
        cluster.signal(signal.SIGCONT, "controller0")
        assert wait_for(lambda: find_role("joining"), 4, 0.02)
        new_node = find_role("joining")["node"]
    cluster.kill(new_node, failed)
    cluster.signal(signal.SIGCONT, "gateway0")
    result = within(60, lambda: handle.pwrite(make_block("later"), 0) or True)
    expect(result is True, f"a write completes within 60 s: {result}")
    cluster.show()
finish("joint layout")
