"""Reads that wait for one block stop every other read of the volume.

Steps: damage block 0 on two replicas, while the third's disk fails every read. Submit 16 reads of
1 MiB (15 with --control) that include block 0.
Expected: a read of another block completes, because two replicas have it intact.
Actual: it waits until block 0 is overwritten or readable.
"""
from faulty_file_system import mount_faulty_file_systems, set_fault
from scenario import *

with Cluster(journal="4M", store="512M", start=False) as cluster:
    mount_faulty_file_systems(cluster, ["node0"])
    cluster.up()
    cluster.create("volume", "32M")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("damaged"), 0)
    fill_volume(handle, 1024, 3072, "filler")
    assert cluster.healthy()
    set_fault(cluster, "node0", "fail-reads", True)
    assert all(damage_copies(cluster, node, "damaged", 8) for node in ["node1", "node2"])
    for _ in range(15 if IS_CONTROL else 16):
        handle.aio_pread(nbd.Buffer(MIB), 0, lambda error: 1)
    time.sleep(1)
    label = read_label(cluster, "volume", 2000, 15)
    expect(label == "filler", f"block 2000 is readable: {label}")
finish("reads beside waiting reads")
