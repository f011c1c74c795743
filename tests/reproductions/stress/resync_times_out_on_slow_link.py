"""On a slow link, a resync's reads time out behind its own queue and are sent again.

Steps: write 64 MiB while node2 is down. Limit the link to 40 Mbit/s (400 with --control), at which
the copy takes 14 s, and start node2.
Expected: the volume is healthy within 60 s.
Actual: the resync takes longer, or does not end.
"""
from common import *

with Cluster(journal="8M") as cluster:
    cluster.create("volume")
    cluster.stop("node2")
    client = Client(cluster, "volume", 16384).fill()
    limit_link_rate("400mbit" if IS_CONTROL else "40mbit", burst="256k")
    assert cluster.start("node2")
    expect(cluster.healthy(60), "the volume is healthy")
    note(cluster.log("node2"))
finish("resync on a slow link")
