"""`force-recover` keeps a deferred block, and discards a copy that is only briefly unreadable.

Steps: the first replica misses a write. The third stops, and reads of that block fail on the
second, so the first defers it. Force a recovery. The fault ends after it (before with --control).
Expected: a read then returns the block.
Actual: the first replica is the survivor, and every read of the block fails.
"""
from faulty_file_system import mount_faulty_file_systems, set_block_read_fault
from scenario import *

with Cluster(nodes=5, journal="4M", store="512M", start=False) as cluster:
    mount_faulty_file_systems(cluster, cluster.nodes)
    cluster.up()
    cluster.create("volume", "16M")
    lagging_node, source_node, lost_node = get_member_nodes(cluster, "volume")
    write_block(cluster, "volume", 0, "old")
    assert cluster.healthy()
    cluster.stop(lagging_node)
    handle = cluster.connect("volume")
    handle.pwrite(make_block("new"), 0)
    fill_volume(handle, 1024, 3072, "filler")
    handle.shutdown()
    time.sleep(1)
    cluster.stop(lost_node)
    set_block_read_fault(cluster, source_node, make_block("new"), True)
    assert cluster.start(lagging_node)
    note("block 1024:", read_label(cluster, "volume", 1024, 10))
    cluster.kill("gateway0")
    if IS_CONTROL:
        set_block_read_fault(cluster, source_node, make_block("new"), False)
        time.sleep(5)
    result = cluster.cli("volume", "force-recover", "volume", "--client-stopped", "--yes")
    note(f"the source is {source_node}; force-recover:", result.text)
    set_block_read_fault(cluster, source_node, make_block("new"), False)
    assert cluster.start("gateway0")
    assert read_label(cluster, "volume", 1024, 30) == "filler"
    label = read_label(cluster, "volume", 0, 8)
    if not expect(label == "new", f"block 0 is readable: {label}"):
        cluster.identical("volume")
finish("forced recovery during a read error")
