"""With one node stopped, the attach of a healthy volume takes 10 s if another node has crashed
since its last use.

--control restarts node0 cleanly instead.
"""
from scenario import *

with Cluster() as cluster:
    cluster.create("volume")
    write_block(cluster, "volume", 0, "data")
    time.sleep(2)
    (cluster.stop if IS_CONTROL else cluster.kill)("node0")
    cluster.start("node0")
    assert cluster.healthy()
    time.sleep(
        30
    )  # Any longer time has the same result, because nothing attaches a current volume.
    note(cluster.cli("node", "safe-to-stop", "node1", check=True).text)
    cluster.stop("node1")
    time.sleep(12)
    start_time = time.monotonic()
    assert read_label(cluster, "volume", 0, 60) == "data"
    seconds = time.monotonic() - start_time
    expect(seconds < 5, f"the attach and first read take {seconds:.2f} s")
finish(f"the attach takes {seconds:.2f} s with one node stopped")
