"""`force-recover` keeps a deferred block if the intact copy's replica has two unreadable blocks.

Steps: the first replica misses a write of block 0. The third stops. Reads of block 0 and block 1
(only block 0 with --control) fail on the second, so the first defers block 0. Force a recovery
after a scrub, and end the fault.
Expected: a read then returns block 0.
Actual: the first replica is the survivor, and every read of block 0 fails.
"""
from faulty_file_system import mount_faulty_file_systems, set_block_read_fault
from scenario import *

UNREADABLE_LABELS = ["new"] if IS_CONTROL else ["new", "unchanged"]

with Cluster(
    nodes=5, journal="4M", store="512M", node="scrub_interval_seconds = 1", start=False
) as cluster:
    mount_faulty_file_systems(cluster, cluster.nodes)
    cluster.up()
    cluster.create("volume", "16M")
    lagging_node, source_node, lost_node = get_member_nodes(cluster, "volume")
    write_block(cluster, "volume", 0, "old")
    write_block(cluster, "volume", 1, "unchanged")
    assert cluster.healthy()
    cluster.stop(lagging_node)
    handle = cluster.connect("volume")
    handle.pwrite(make_block("new"), 0)
    fill_volume(handle, 1024, 3072, "filler")
    handle.shutdown()
    time.sleep(1)
    cluster.stop(lost_node)
    for label in UNREADABLE_LABELS:
        set_block_read_fault(cluster, source_node, make_block(label), True)
    assert cluster.start(lagging_node)
    assert read_label(cluster, "volume", 1024, 60) == "filler"
    cluster.kill("gateway0")
    problem = f"{source_node} is current and has {len(UNREADABLE_LABELS)} damaged blocks"
    assert wait_for(lambda: problem in cluster.cli("volume", "info", "volume").text, 60)
    time.sleep(3)
    result = cluster.cli("volume", "force-recover", "volume", "--client-stopped", "--yes")
    note(f"the source is {source_node}; force-recover:", result.text)
    set_block_read_fault(cluster, source_node, make_block("new"), False)
    assert cluster.start("gateway0")
    assert read_label(cluster, "volume", 1024, 60) == "filler"
    label = read_label(cluster, "volume", 0, 8)
    if not expect(label == "new", f"block 0 is readable: {label}"):
        cluster.identical("volume")
finish("forced recovery during read errors in two blocks")
