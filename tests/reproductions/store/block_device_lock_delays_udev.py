"""A node holds a BSD lock on its block device for as long as it runs.

udev takes a shared lock before it handles a device's event, and defers the event if that fails.
Steps: start a node on a loop device (and stop it, with --control), and take a shared lock.
Expected: the lock is granted, since O_EXCL already excludes a second node.
Actual: it is refused.
"""
from scenario import *

with Cluster(journal="8M", start=False) as cluster:
    run("truncate", "-s", "256M", cluster.root + "/image", check=True)
    device = cluster.loop(cluster.root + "/image")
    cluster.edit("node0", r"path = .*\nsize = .*", f'path = "{device}"')
    cluster.up()
    if IS_CONTROL:
        cluster.stop("node0")
    expect(
        run("flock", "--shared", "--nonblock", device, "true").returncode == 0,
        "the shared lock is granted",
    )
finish("block device lock")
