"""A far slower replica never catches up under load if no other node can take it.

Steps, on three nodes: each write of node2's disk takes 10 ms (not with --control), and a client
writes without a pause for 40 s.
Expected: node2's replica is current at some time in the last 15 s.
Actual: the volume has two copies for as long as the load lasts.
"""
from faulty_file_system import *

with Cluster(journal="8M", start=False) as cluster:
    mount_faulty_file_systems(cluster, ["node2"])
    cluster.up()
    cluster.create("volume", "128M")
    if not IS_CONTROL:
        set_fault(cluster, "node2", "slow", True)
    load = cluster.spawn(
        WALBD,
        "bench",
        "--uri",
        cluster.uri("volume"),
        "--overwrite",
        "--duration",
        300,
        "--rate-limit",
        5000,
        "--threads",
        1,
        "--poll-us",
        0,
        "--quiet",
    )
    time.sleep(25)
    expect(cluster.healthy(15), "the volume has three current replicas")
    assert load.poll() is None
finish("slow replica")
