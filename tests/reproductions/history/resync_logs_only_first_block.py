"""A resync that waits for several unreadable blocks names only the first in its log.

Steps: blocks 0 and 5 are damaged on two replicas and unreadable on the third, whose node drains.
Discard block 0 once the learner's log names it, as `status` advises. With --control, discard it
before the drain.
Expected: the log then names block 5.
Actual: the drain keeps waiting, and the log has no new line.
"""
from faulty_file_system import mount_faulty_file_systems, set_block_read_fault
from scenario import *

with Cluster(nodes=4, journal="4M", store="512M", start=False) as cluster:
    mount_faulty_file_systems(cluster, cluster.nodes)
    cluster.up()
    cluster.create("volume", "16M")
    drained_node, *damaged_nodes = get_member_nodes(cluster, "volume")
    [learner_node] = set(cluster.nodes) - {drained_node, *damaged_nodes}
    handle = cluster.connect("volume")
    for index in (0, 5):
        handle.pwrite(make_block("damaged"), index * BLOCK)
    fill_volume(handle, 1024, 3072, "filler")
    assert cluster.healthy()
    set_block_read_fault(cluster, drained_node, make_block("damaged"), True)
    assert all(damage_copies(cluster, node, "damaged", 8) for node in damaged_nodes)
    if IS_CONTROL:
        handle.trim(BLOCK, 0)
    cluster.cli("node", "drain", drained_node, check=True)
    assert wait_for(lambda: "no peer has supplied block" in cluster.log(learner_node, 100), 90)
    handle.trim(BLOCK, 0)
    is_named = wait_for(lambda: "supplied block 5," in cluster.log(learner_node, 100), 15)
    expect(is_named, "the learner's log names block 5")
finish("log of a resync that waits for two blocks")
