"""A resync waits for good for a suspect replica, so a volume hangs with all nodes up.

Steps: stop node2. Write one block, and open the volume 70 times, so that the log of node2 is
unproven. Then node1 starts from an old image and is suspect, and the block is damaged on node0.
Start node2, and read an undamaged block.

Expected: the resync ends, and only the damaged block is unreadable.
Actual: no request completes within 45 s.
--control leaves out the damage.
"""
from scenario import *

with Cluster(journal="4M") as cluster:
    cluster.create("volume")
    old_image_path = cluster.root + "/old.img"
    copy_disk(cluster, "node1", old_image_path)
    write_block(cluster, "volume", 0, "intact")
    time.sleep(2)
    assert cluster.healthy(30)
    cluster.stop("node2")
    write_block(cluster, "volume", 1, "damaged")
    for _ in range(70):
        assert read_label(cluster, "volume", 2, 20) == "zeros"
        time.sleep(0.05)
    cluster.stop("node0", "node1")
    if not IS_CONTROL:
        assert damage_copies(cluster, "node0", "damaged")
    run("cp", "--sparse=always", old_image_path, cluster.path("node1", "store0.img"), check=True)
    assert all(cluster.start(node) for node in cluster.nodes)
    label = read_label(cluster, "volume", 0, 45)
    if not expect(label == "intact", f"a read of an undamaged block completes: {label!r}"):
        note("log of node2:\n" + cluster.log("node2", 4))
        cluster.show()
        note("force-recover:", cluster.cli("volume", "force-recover", "volume", "--yes").text)
        note("a read then returns:", read_label(cluster, "volume", 0, 20))
finish("resync of an unproven log beside a suspect replica")
