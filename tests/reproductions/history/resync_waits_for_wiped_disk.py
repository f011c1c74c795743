"""A resync waits for good for a replica whose disk was replaced, so a volume hangs with all nodes
up.

Steps: kill node1 and write until the journals wrap. Damage one newly written block on node0. Give
node2 an empty disk. Start node2, and node1, which must resync. Read an undamaged block.

Expected: node2's old replica is known to be lost, so the resync ends and only the damaged block is
unreadable.
Actual: no request completes within 90 s.
--control leaves out the damage.
"""
from scenario import *

with Cluster(journal="4M", controller="node_down_timeout_seconds = 10") as cluster:
    cluster.create("volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("intact"), 0)
    time.sleep(1)
    cluster.kill("node1")
    handle.pwrite(make_block("damaged"), BLOCK)
    fill_volume(handle, 256, 4096, "filler")
    time.sleep(1)
    cluster.kill("node2")
    os.unlink(cluster.path("node2", "store0.img"))
    if not IS_CONTROL:
        assert damage_copies(cluster, "node0", "damaged")
    cluster.start("node2", "node1")
    result = within(90, lambda: get_label(handle.pread(BLOCK, 0)))
    if not expect(
        result == "intact", f"a read of an undamaged block completes within 90 s: {result!r}"
    ):
        cluster.show()
        note("force-recover:", cluster.cli("volume", "force-recover", "volume", "--yes").text)
        note("a read then returns:", read_label(cluster, "volume", 0, 20))
finish("resync and a replaced disk")
