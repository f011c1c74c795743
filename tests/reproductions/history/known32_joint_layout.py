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

MAX_SETUP_ATTEMPTS = 5


def hold_joint_layout(cluster, drained):
    """Returns the joining replica's node, or None if the move advanced before a pause."""

    def find_role(role):
        return next(
            (replica for replica in cluster.replicas("volume") if replica["role"] == role), {}
        )

    cluster.cli("node", "drain", drained, check=True)
    if not wait_for(lambda: find_role("learner").get("resync_remaining_blocks"), 20, 0.02):
        return None
    cluster.signal(signal.SIGSTOP, "controller0")
    if not wait_for(lambda: find_role("learner").get("current"), 20, 0.05):
        return None
    cluster.signal(signal.SIGSTOP, "gateway0")
    cluster.signal(signal.SIGCONT, "controller0")
    # After the gateway's silence timeout, the controller would attach and complete the move.
    return wait_for(lambda: find_role("joining"), 4, 0.02) and find_role("joining").get("node")


for _ in range(MAX_SETUP_ATTEMPTS):
    with Cluster(
        nodes=6, controller="node_down_timeout_seconds = 5", node='resync_bytes_per_second = "16M"'
    ) as cluster:
        cluster.create("volume")
        handle = cluster.connect("volume")
        fill_volume(handle, 0, 10240, "data")
        drained, failed, _ = members = get_member_nodes(cluster, "volume")
        if IS_CONTROL:
            new_node = next(name for name in cluster.nodes if name not in members)
        elif not (new_node := hold_joint_layout(cluster, drained)):
            note("the set-up missed the joint layout")
            continue
        cluster.kill(new_node, failed)
        cluster.signal(signal.SIGCONT, "gateway0")
        result = within(60, lambda: handle.pwrite(make_block("later"), 0) or True)
        expect(result is True, f"a write completes within 60 s: {result}")
        cluster.show()
    finish("joint layout")
raise RuntimeError(f"no joint layout in {MAX_SETUP_ATTEMPTS} attempts")
