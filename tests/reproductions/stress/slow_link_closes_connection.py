"""A link that needs over 5 s for one frame counts as silent, so the write never completes.

Steps: limit the link to 2 Mbit/s (20 with --control), and write 1 MiB. Its three copies take 13 s.
Expected: the write completes within 60 s.
Actual: each attempt's connections are closed before the frame has arrived.
"""
from common import *

with Cluster() as cluster:
    cluster.create("volume")
    client = Client(cluster, "volume", 256).fill()
    run("ip", "link", "set", "lo", "mtu", 1500, check=True)
    limit_link_rate("20mbit" if IS_CONTROL else "2mbit", burst="16k")
    expect(within(60, lambda: client.write(0, 256)) is True, "the write completes")
    note(cluster.log("gateway0"))
finish("slow link")
