"""Among disks with an IOPS cap, one with half the cap falls behind.

Steps, on three nodes: two disks admit 1,000 writes a second, and node2's admits 500 (1,000 with
--control). A client writes without a pause for 45 s.
Expected: the client runs at node2's rate, and the volume keeps three current replicas.
Actual: the writer stops waiting for node2, whose replica falls behind.
"""
from faulty_file_system import *

with Cluster(journal="64M", start=False) as cluster:
    mount_faulty_file_systems(cluster, cluster.nodes)
    cluster.up()
    cluster.create("volume", "128M")
    for name in cluster.nodes:
        iops = 500 if name == "node2" and not IS_CONTROL else 1000
        set_fault(cluster, name, f"limit-{iops}-iops", True)
    options = "--overwrite --duration 300 --threads 1 --poll-us 0 --quiet"
    load = cluster.spawn(WALBD, "bench", "--uri", cluster.uri("volume"), *options.split())
    is_degraded = wait_for(lambda: not cluster.healthy(5), 45, 1)
    expect(not is_degraded, "the volume keeps three current replicas")
    note(cluster.cli("volume", "info", "volume").text)
    assert load.poll() is None
finish("rate-capped disk")
