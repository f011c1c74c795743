"""A replica that has missed over 64 epochs replaces its intact copy of a block with damage.

Steps: write one block to all three replicas, and stop node2 cleanly. Open and close the volume 70
times, with no write. Then node1 starts from an old image and is suspect, and the block is damaged
on node0. Start node2, which has every write and no damage.

Expected: a read returns the block, from node2.
Actual: node2 resyncs without a base and stores the block as damaged. Reads fail with EIO for good.
--control opens the volume 5 times.
--two-damaged damages the block on node1 as well, in place of the old image.
--peer-down leaves node1 stopped and unchanged. The whole volume then hangs until node1 returns.
"""
from scenario import *

HAS_TWO_DAMAGED_COPIES = "--two-damaged" in sys.argv
IS_PEER_DOWN = "--peer-down" in sys.argv

with Cluster(journal="4M") as cluster:
    cluster.create("volume")
    old_image_path = cluster.root + "/old.img"
    copy_disk(cluster, "node1", old_image_path)
    write_block(cluster, "volume", 0, "acknowledged")
    time.sleep(2)
    assert cluster.healthy(30) and cluster.identical("volume")
    cluster.stop("node2")
    for _ in range(5 if IS_CONTROL else 70):
        assert read_label(cluster, "volume", 1, 20) == "zeros"
        time.sleep(0.05)
    cluster.stop("node0", "node1")
    assert damage_copies(cluster, "node0", "acknowledged")
    if HAS_TWO_DAMAGED_COPIES:
        assert damage_copies(cluster, "node1", "acknowledged")
    elif not IS_PEER_DOWN:
        run("cp", "--sparse=always", old_image_path, cluster.path("node1", "store0.img"),
            check=True)
    cluster.start("node0", *([] if IS_PEER_DOWN else ["node1"]), "node2")
    cluster.healthy(20)
    label = read_label(cluster, "volume", 0, 15)
    if not expect(label == "acknowledged", f"a read returns the acknowledged block: {label!r}"):
        note("log of node2:\n" + cluster.log("node2", 6))
        cluster.show()
finish("resync of a replica whose log is unproven")
