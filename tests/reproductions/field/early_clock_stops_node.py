"""A node exits if its clock is before the start of its certificate's validity.

Steps: start node0 with a clock that is 30 days behind (correct, with --control).
Expected: it waits until the clock is set.
Actual: it exits.
"""
from scenario import *

with Cluster() as cluster:
    cluster.stop("node0")
    node = cluster.spawn(
        "faketime",
        "--exclude-monotonic",
        "-m",
        "-f",
        "+0d" if IS_CONTROL else "-30d",
        WALBD,
        "node",
        "--config",
        cluster.path("node0", "walbd.toml"),
        log=cluster.path("node0", "log"),
    )
    wait_for(lambda: node.poll() is not None, 15)
    assert node.poll() in (None, 1), cluster.log("node0")
    expect(node.poll() is None, "the node keeps running:\n" + cluster.log("node0", 1))
finish("early clock")
