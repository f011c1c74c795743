"""A discard that a node missed is resynced as if it were data.

Steps: stop node2, and discard an empty volume of 4 TiB (not with --control). Another volume's
writes wrap the journals. Start node2.
Expected: the cluster is healthy within 30 s, as there is nothing to copy.
Actual: node2 copies every discarded block as a hole.
"""
from scenario import *

with Cluster(journal="8M", store="5T") as cluster:
    cluster.create("volume", "4T")
    cluster.create("other")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("old"), 0)
    cluster.stop("node2")
    for offset in [] if IS_CONTROL else range(0, 4096 * GIB, GIB):
        handle.trim(GIB, offset)
    handle.pwrite(make_block("new"), 0)
    Client(cluster, "other", 8192).fill()
    assert cluster.start("node2")
    expect(cluster.healthy(30), "the cluster is healthy")
    cluster.show()
finish("resync after a discard")
