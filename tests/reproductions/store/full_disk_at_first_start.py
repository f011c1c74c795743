"""A node whose only disk is full at its first start exits, and does not wait for space.

Steps: fill node0's file system (not with --control), and start the node.
Expected: the node keeps running, to format its store when there is space.
Actual: it has exited.
"""
from full_file_system import *

with Cluster(journal="8M", start=False) as cluster:
    mount_store_file_systems(cluster, 100, names=["node0"])
    assert cluster.start("etcd0") and cluster.start("controller0")
    fill_file_system(cluster.path("node0", "disk"))
    if IS_CONTROL:
        os.remove(cluster.path("node0", "disk", "other-data"))
    node = cluster.serve("node", "node0")
    wait_for(lambda: node.poll() is not None, 10)
    expect(node.poll() is None, "the node keeps running:\n" + cluster.log("node0", 2))
finish("full disk at the first start")
