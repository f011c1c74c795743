"""Two damaged bytes in an unacknowledged write block every attach while one node is down.

Steps: a write reaches only node0, where two of its bytes are then damaged (one with --control).
node2 stays down.
Expected: a read completes, because node0 and node1 have every acknowledged write.
Actual: no attach completes.
"""
from scenario import *

with Cluster(journal="4M") as cluster:
    cluster.create("volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("acknowledged"), 0)
    assert cluster.healthy()
    cluster.kill("node1", "node2")
    handle.aio_pwrite(make_block("unacknowledged"), BLOCK)
    time.sleep(2)
    cluster.kill("gateway0")
    cluster.stop("node0")
    assert damage_copies(cluster, "node0", "unacknowledged", byte_count=1 if IS_CONTROL else 2)
    assert cluster.start("node0", "node1", "gateway0")
    label = read_label(cluster, "volume", 0, 15)
    if not expect(label == "acknowledged", f"block 0 is readable within 15 s: {label}"):
        cluster.show()
finish("attach with a damaged uncommitted entry")
