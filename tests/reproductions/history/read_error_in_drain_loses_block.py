"""A drain deletes the last intact copy of a block that is unreadable while it is copied.

Steps: damage one block on two replicas. Drain the third replica's node, while reads of that block
fail there (not with --control). The fault ends after at most 60 s.
Expected: a read then returns the block.
Actual: the new replica has stored the block as damaged, and the intact copy is deleted.
"""
from faulty_file_system import mount_faulty_file_systems, set_block_read_fault
from scenario import *

with Cluster(nodes=4, journal="4M", store="512M", start=False) as cluster:
    mount_faulty_file_systems(cluster, cluster.nodes)
    cluster.up()
    cluster.create("volume", "16M")
    drained_node, *damaged_nodes = get_member_nodes(cluster, "volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("acknowledged"), 0)
    fill_volume(handle, 1024, 3072, "filler")
    handle.shutdown()
    assert cluster.healthy()
    set_block_read_fault(cluster, drained_node, make_block("acknowledged"), not IS_CONTROL)
    assert all(damage_copies(cluster, node, "acknowledged") for node in damaged_nodes)
    note("drain:", cluster.cli("node", "drain", drained_node, timeout=10).text)
    wait_for(lambda: drained_node not in get_member_nodes(cluster, "volume"), 50)
    set_block_read_fault(cluster, drained_node, make_block("acknowledged"), False)
    assert wait_for(lambda: drained_node not in get_member_nodes(cluster, "volume"), 60)
    label = read_label(cluster, "volume", 0, 8)
    if not expect(label == "acknowledged", f"block 0 is readable: {label}"):
        cluster.identical("volume")
finish("read error during a drain")
