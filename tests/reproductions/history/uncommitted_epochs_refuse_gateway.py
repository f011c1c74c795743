"""After 1,024 attaches that could not commit, a confined gateway cannot attach the volume.

Steps: stop the controller and node2, while node1's resync waits for a damaged block. Start and
abandon 1,100 attaches (100 with --control). Start node2.
Expected: a read completes.
Actual: node0 and node1 close the gateway's connections.
"""
import contextlib

from common import confine_gateway
from scenario import *

with Cluster(journal="4M", start=False) as cluster:
    confine_gateway(cluster)
    cluster.up()
    cluster.create("volume")
    cluster.cli("volume", "attach", "volume", "--to", "gateway0", check=True)
    handle = cluster.connect("volume")
    handle.pwrite(make_block("intact") + make_block("old"), 0)
    fill_volume(handle, 256, 4096, "filler")
    assert cluster.healthy()
    cluster.stop("node1")
    handle.pwrite(make_block("new"), BLOCK)
    fill_volume(handle, 256, 4096, "filler")
    handle.shutdown()
    cluster.stop("controller0", "node2")
    assert damage_copies(cluster, "node0", "new") and damage_copies(cluster, "node1", "old")
    assert cluster.start("node1")
    assert read_label(cluster, "volume", 0, 3) is None
    cluster.kill("gateway0")
    assert cluster.start("gateway0")
    for _ in range(100 if IS_CONTROL else 1100):
        handle = nbd.NBD()
        with contextlib.suppress(nbd.Error):  # A refused connection is no set-up failure.
            handle.aio_connect_uri(cluster.uri("volume"))
            while handle.poll(20):
                pass
        del handle
        time.sleep(0.01)
    assert cluster.start("node2")
    label = read_label(cluster, "volume", 0, 15)
    if not expect(label == "intact", f"a block is readable within 15 s: {label}"):
        note("node0's log:\n" + cluster.log("node0", 2))
finish("attach after 1,024 uncommitted epochs")
