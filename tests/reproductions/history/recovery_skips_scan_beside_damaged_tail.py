"""`force-recover` keeps a failing disk unread if its last, unacknowledged write is damaged.

Steps: the third node is lost. A write reaches only the first, whose disk then damages it and 256
older blocks. Force a recovery. With --control, a scrub finds those blocks first.
Expected: the 256 acknowledged blocks, which the second replica has intact, stay readable.
Actual: the plan states no damaged block, the second replica is discarded, and reads of them fail.
"""
from scenario import *

with Cluster(nodes=5, journal="4M") as cluster:
    cluster.create("volume")
    failing_node, intact_node, lost_node = get_member_nodes(cluster, "volume")
    handle = cluster.connect("volume")
    fill_volume(handle, 4096, 256, "acknowledged")
    fill_volume(handle, 1024, 3072, "filler")
    assert cluster.healthy()
    time.sleep(2)
    cluster.kill(intact_node, lost_node)
    handle.aio_pwrite(make_block("unacknowledged"), BLOCK)
    time.sleep(2)
    cluster.kill("gateway0")
    cluster.stop(failing_node)
    assert damage_copies(cluster, failing_node, "unacknowledged", byte_count=2)
    assert damage_copies(cluster, failing_node, "acknowledged", byte_count=8) == 256
    if IS_CONTROL:
        cluster.edit(failing_node, r"\[node\]", "[node]\nscrub_interval_seconds = 1")
    assert cluster.start(failing_node, intact_node, "gateway0")
    assert read_label(cluster, "volume", 1024, 10) is None
    problem = "has a damaged write that no other reachable replica has"
    assert wait_for(lambda: problem in cluster.cli("volume", "info", "volume").text, 60)
    cluster.kill("gateway0")
    result = cluster.cli("volume", "force-recover", "volume", "--yes")
    note(f"the failing disk is on {failing_node}; force-recover:", result.text)
    assert result.returncode == 0
    assert cluster.start("gateway0")
    assert read_label(cluster, "volume", 1024, 60) == "filler"
    label = read_label(cluster, "volume", 4100, 10)
    expect(label == "acknowledged", f"block 4100 is readable: {label}")
finish("forced recovery beside a damaged uncommitted entry")
