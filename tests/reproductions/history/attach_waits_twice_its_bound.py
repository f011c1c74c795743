"""After a power cut with one replica missing, an attach can wait twice the documented 10 s.

Steps: kill every node and the gateway during writes. Start the gateway and two nodes, drop the
packets to the third, and read. With --control all three start.
Expected: the read completes within 15 s.
Actual: it can take 20 s.
"""
from scenario import *

with Cluster() as cluster:
    cluster.create("volume")
    assert Client(cluster, "volume").fill().go().progresses(30)
    cluster.kill(*cluster.nodes, "gateway0")
    if not IS_CONTROL:
        firewall(f"tcp dport {cluster.port('node2')} drop")
    assert all(map(cluster.start, cluster.nodes[: 3 if IS_CONTROL else 2] + ["gateway0"]))
    start_time = time.monotonic()
    assert read_label(cluster, "volume", 0, 60)
    seconds = time.monotonic() - start_time
    expect(seconds < 15, f"the first read took {seconds:.1f} s")
finish("attach after a power cut")
