"""Brief read errors during a resync destroy the only intact copy of a block.

Steps: node1 misses a write. That block is damaged on node0 while node2 is down, so node1's resync
defers it. node2 returns, and its disk fails reads for 5 s (not with --control) while it resyncs.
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
    cluster.stop("node1")
    handle.pwrite(make_block("new"), 5 * BLOCK)
    fill_volume(handle, 1024, 3072, "filler")
    handle.shutdown()
    time.sleep(1)
    cluster.stop("node2")
    assert damage_copies(cluster, "node0", "new")
    assert cluster.start("node1")
    if read_label(cluster, "volume", 0, 20) == "old":
        handle = cluster.connect("volume")
        fill_volume(handle, 1024, 3072, "second filler")
        handle.shutdown()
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
