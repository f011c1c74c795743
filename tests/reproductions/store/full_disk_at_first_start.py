"""A node whose only disk fails its writes at the first start exits, and does not try again.

Steps: make node0's loop device read-only (not with --control), and start the node.
Expected: the node keeps running, to format its store when the disk works.
Actual: it has exited.
"""
from scenario import *

with Cluster(journal="8M", start=False) as cluster:
    run("truncate", "-s", "256M", cluster.root + "/image", check=True)
    options = [] if IS_CONTROL else ["--read-only"]
    result = run("losetup", "--find", "--show", *options, cluster.root + "/image", check=True)
    device = result.stdout.strip()
    cluster.undo.append(lambda: run("losetup", "--detach", device))
    cluster.edit("node0", r"path = .*\nsize = .*", f'path = "{device}"')
    assert cluster.start("etcd0") and cluster.start("controller0")
    node = cluster.serve("node", "node0")
    wait_for(lambda: node.poll() is not None, 15)
    expect(node.poll() is None, "the node keeps running:\n" + cluster.log("node0", 2))
finish("failing disk at the first start")
