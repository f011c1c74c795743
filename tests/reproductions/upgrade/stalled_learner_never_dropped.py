"""A replacement whose target cannot store it is never given up, although another node has room.

Steps: a volume is on node0 to node2. node3's sparse store file is on a file system that is too
small for the volume, and node4 is healthy. node0 is lost, and the controller chooses node3, which
has the smallest reserved fraction.
Expected: the learner that makes no progress is dropped, and the replica is rebuilt on node4.
Actual: the learner stays on node3 without end, and the volume stays on two copies.
--control gives node3's file system enough space.
"""
from harness import *

with Cluster(
    nodes=5,
    journal="8M",
    store="512M",
    controller="node_down_timeout_seconds = 3\nrebalance = false",
    start=False,
) as c:
    c.mount_tmpfs(c.path("node3", "disk"), "256M" if IS_CONTROL else "40M")
    c.edit("node3", r'"store0.img"\nsize = \d+', '"disk/store0.img"\nsize = "4G"')
    c.up()
    c.stop("node3", "node4")
    c.create("v")
    assert c.start("node3", "node4")
    client = Client(c, "v", blocks=16384, pause=0.01).fill().go()
    time.sleep(2)
    c.kill("node0")
    time.sleep(2)
    expect(c.healthy(140), "the volume has three current replicas again")
    c.show()
    note("controller log:\n" + c.log("controller0", 4))
    client.intact()
finish("a repair moves on from a target that is full")
