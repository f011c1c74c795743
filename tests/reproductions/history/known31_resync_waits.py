"""A volume with two of three nodes waits if nothing proves a resyncing copy outdated.

Steps: node1 misses the overwrite of one block, and node2 stops. The new content is damaged on
node0, and the old content on node1 (not with --control). Start node1, which must resync.
Expected: a read of an undamaged block completes.
Actual: it waits until node2 returns.
"""
from scenario import *

with Cluster(journal="4M") as cluster:
    cluster.create("volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("intact") + make_block("old"), 0)
    fill_volume(handle, 256, 4096, "filler")
    assert cluster.healthy()
    cluster.stop("node1")
    handle.pwrite(make_block("new"), BLOCK)
    fill_volume(handle, 256, 4096, "filler")
    handle.shutdown()
    time.sleep(1)
    cluster.stop("node2")
    assert damage_copies(cluster, "node0", "new")
    assert IS_CONTROL or damage_copies(cluster, "node1", "old")
    assert cluster.start("node1")
    label = read_label(cluster, "volume", 0, 15)
    if not expect(label == "intact", f"an undamaged block is readable within 15 s: {label}"):
        note("node1's log:\n" + cluster.log("node1", 2))
        assert cluster.start("node2")
        note("with node2, the read returns:", read_label(cluster, "volume", 0, 20))
finish("resync of a damaged copy from a damaged source")
