"""Brief read errors during a resync destroy the intact copy of a block that both peers have lost.

Steps: a peer misses a write, and resyncs while node2 is down. The block is then damaged on both
peers. node2 returns, and its disk fails reads for 5 s (not with --control) while it resyncs.
Expected: node2 keeps its intact copy, and a read returns it.
Actual: node2 stores the block as damaged, and every read of it fails.
"""
from faulty_file_system import mount_faulty_file_systems, set_fault
from scenario import *

with Cluster(journal="4M", store="512M", start=False) as cluster:
    mount_faulty_file_systems(cluster, ["node2"])
    cluster.up()
    cluster.create("volume", "16M")
    handle = cluster.connect("volume")
    fill_volume(handle, 0, 256, "old")
    assert cluster.healthy()
    # node2 will prefer the first of its peers as its source.
    source, lagging_node = [name for name in get_member_nodes(cluster, "volume") if name != "node2"]
    cluster.stop(lagging_node)
    handle.pwrite(make_block("new"), 5 * BLOCK)
    fill_volume(handle, 1024, 3072, "filler")
    handle.shutdown()
    time.sleep(1)
    cluster.stop("node2")
    assert cluster.start(lagging_node)
    assert read_label(cluster, "volume", 0, 60) == "old"
    handle = cluster.connect("volume")
    fill_volume(handle, 1024, 3072, "second filler")
    handle.shutdown()
    assert all(damage_copies(cluster, name, "new") for name in [source, lagging_node])
    # The firewall delays the resync until the read errors have begun.
    firewall(f"tcp dport {cluster.port('node2')} reject with tcp reset")
    assert cluster.start("node2", wait=False)
    assert wait_for(lambda: "is ready" in cluster.log("node2", 1), 30)
    set_fault(cluster, "node2", "unused" if IS_CONTROL else "fail-reads", True)
    firewall()
    read_label(cluster, "volume", 0, 5)
    time.sleep(5)
    set_fault(cluster, "node2", "unused" if IS_CONTROL else "fail-reads", False)
    label = read_label(cluster, "volume", 5, 20)
    if not expect(label == "new", f"block 5 is readable: {label}"):
        note("node2's log:\n" + cluster.log("node2", 4))
        cluster.identical("volume")
finish("read errors during a resync")
