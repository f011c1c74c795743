"""A replacement never ends if its learner answers the controller but cannot catch up, although
another node is free.

Steps, on five nodes with node_down_timeout_seconds = 3: the gateway cannot reach one of the two
spare nodes. A member of an attached volume dies, and the controller places the learner on that
spare node.

Expected: the repair makes no progress for 60 s, so the learner is dropped and the other spare node
is used.
Actual: after 150 s the same learner is still there and the volume has two copies.
--control leaves out the partition.
"""
from scenario import *

GATEWAY_GROUP_ID = 4321


def block_gateway_traffic(cluster, names):
    ports = ",".join(str(cluster.port(name)) for name in names)
    run(
        "nft",
        "-f",
        "-",
        check=True,
        input=(
            "flush ruleset\ntable inet faults { chain output { type filter hook output priority"
            f" 0;\nmeta skgid {GATEWAY_GROUP_ID} tcp dport {{ {ports} }} drop\n}}\n}}\n"
        ),
    )


with Cluster(nodes=5, controller="node_down_timeout_seconds = 3") as cluster:
    cluster.create("volume")
    cluster.stop("gateway0")
    cluster.serve("gateway", "gateway0", group=GATEWAY_GROUP_ID)
    assert read_label(cluster, "volume", 0, 20)
    handle = cluster.connect("volume")
    fill_volume(handle, 0, 1024, "data")
    members = get_member_nodes(cluster, "volume")
    if not IS_CONTROL:
        block_gateway_traffic(cluster, set(cluster.nodes) - set(members))
    cluster.kill(members[0])
    if not IS_CONTROL:
        assert wait_for(lambda: len(get_member_nodes(cluster, "volume")) == 4, 30)
        block_gateway_traffic(cluster, get_member_nodes(cluster, "volume")[3:])
    if not expect(cluster.healthy(150), "the volume has three current replicas within 150 s"):
        cluster.show()
        note("controller0:\n" + cluster.log("controller0", 3))
finish("stalled learner")
