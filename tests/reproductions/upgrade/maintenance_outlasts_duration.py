"""A restart or leader election of etcd restarts the duration of every maintenance.

Steps: `node maintenance start node1 --duration 20`, and etcd is restarted after 15 s.
Expected: the maintenance ends after about 20 s.
Actual: it lasts about 36 s, because etcd resets a lease to its full time to live.
--control does not restart etcd.
"""
from harness import *

with Cluster(journal="4M", store="128M") as c:
    c.cli("node", "maintenance", "start", "node1", "--duration", 20, check=True)
    start_time = time.monotonic()
    time.sleep(15)
    if not IS_CONTROL:
        c.stop("etcd0")
        assert c.start("etcd0")
    wait_for(lambda: not c.status()["nodes"][1]["maintenance"], 40, 1)
    elapsed_seconds = time.monotonic() - start_time
    expect(
        elapsed_seconds < 28, f"the maintenance ends after 20 s (actual: {elapsed_seconds:.0f} s)"
    )
finish("a maintenance ends after its duration")
