"""A resync discards the last intact copy of a block that is unreadable for over 30 s.

Steps: write one block to all replicas, and stop node2. Scattered discards overflow the record of
changes. Damage the block on node0 and node1. Start node2, whose disk fails reads of that block
for 35 s (2 s with --control).
Expected: a read returns the block after the fault has ended.
Actual: node2 stores the block as damaged, and every read of it fails.
"""
from fault_injection import discard_scattered_blocks
from faulty_file_system import mount_faulty_file_systems, set_block_read_fault
from scenario import *

with Cluster(journal="4M", store="1G", start=False) as cluster:
    mount_faulty_file_systems(cluster, ["node2"])
    cluster.up()
    cluster.create("volume", "512M")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("acknowledged"), 0)
    fill_volume(handle, 2048, 4096, "filler")
    assert cluster.healthy()
    cluster.stop("node2")
    discard_scattered_blocks(handle, 64 * MIB, 512 * MIB)
    fill_volume(handle, 2048, 4096, "second filler")
    handle.shutdown()
    assert all(damage_copies(cluster, name, "acknowledged") for name in ["node0", "node1"])
    set_block_read_fault(cluster, "node2", make_block("acknowledged"), True)
    assert cluster.start("node2")
    assert read_label(cluster, "volume", 10000, 30) == "zeros"
    assert wait_for(lambda: "resyncs from" in cluster.log("node2", 100), 60)
    time.sleep(2 if IS_CONTROL else 35)
    set_block_read_fault(cluster, "node2", make_block("acknowledged"), False)
    assert wait_for(lambda: "finished its resync" in cluster.log("node2", 100), 60)
    label = read_label(cluster, "volume", 0, 8)
    if not expect(label == "acknowledged", f"block 0 is readable: {label}"):
        note("node2's log:\n" + cluster.log("node2", 4))
        cluster.identical("volume")
finish("read errors of one block during a resync")
