"""`force-recover` keeps a replica with 2,049 unreadable blocks after its node has restarted.

Steps: the first replica misses a write of block 0. The third stops. Reads of block 0 fail on the
second, so the first defers it. Reads of 2,048 more blocks then fail on the second, also after a
rewrite. Restart that node with the default scrub interval (not with --control). Force a recovery.
Expected: those 2,048 blocks, which the first replica has intact, stay readable.
Actual: the second replica is the survivor, and every read of them fails.
"""
from faulty_file_system import mount_faulty_file_systems, set_block_read_fault
from scenario import *

with Cluster(
    nodes=5, journal="4M", store="512M", node="scrub_interval_seconds = 1", start=False
) as cluster:
    mount_faulty_file_systems(cluster, cluster.nodes)
    cluster.up()
    cluster.create("volume", "32M")
    lagging_node, source_node, lost_node = get_member_nodes(cluster, "volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("old"), 0)
    fill_volume(handle, 4096, 2048, "unchanged")
    handle.shutdown()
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
    assert read_label(cluster, "volume", 1024, 60) == "filler"
    for label in ("new", "unchanged"):
        set_block_read_fault(cluster, source_node, make_block(label), True)
    problem = f"{source_node} is current and has 2049 damaged blocks"
    assert wait_for(lambda: problem in cluster.cli("volume", "info", "volume").text, 60)
    assert read_label(cluster, "volume", 5000, 60) == "unchanged"
    cluster.kill("gateway0")
    if not IS_CONTROL:
        cluster.stop(source_node)
        cluster.edit(source_node, "scrub_interval_seconds = 1", "")
        assert cluster.start(source_node)
        problem = f"{source_node} is current and has 1 damaged blocks"
        assert wait_for(lambda: problem in cluster.cli("volume", "info", "volume").text, 60)
    time.sleep(3)
    result = cluster.cli("volume", "force-recover", "volume", "--client-stopped", "--yes")
    note(f"the failing disk is on {source_node}; force-recover:", result.text)
    assert cluster.start("gateway0")
    assert read_label(cluster, "volume", 1024, 60) == "filler"
    label = read_label(cluster, "volume", 5000, 15)
    expect(label == "unchanged", f"block 5000 is readable: {label}")
finish("forced recovery beside a failing disk")
