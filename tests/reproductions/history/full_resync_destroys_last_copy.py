"""A resync replaces the last intact copy of a block if both peers have lost its checksum.

Steps: write one block to all replicas, and stop node2. Scattered discards overflow the record of
changes. Damage the block's checksum pages on node0 and node1 (only on node0 with --control).
Start node2, whose copy is intact and current.
Expected: a read returns the block.
Actual: node2 stores the block as damaged, and every read of it fails.
"""
from fault_injection import discard_scattered_blocks
from scenario import *

SECTOR_SIZE = 512

with Cluster(journal="4M", store="1G") as cluster:
    cluster.create("volume", "512M")
    images = [os.open(cluster.path(node, "store0.img"), os.O_RDWR) for node in ("node0", "node1")]
    journal_size, log_size, extent_count = struct.unpack("<QQI", os.pread(images[0], 20, 49))
    delta_offset = MIB + journal_size + 2 * log_size + extent_count * BLOCK
    handle = cluster.connect("volume")
    handle.pwrite(make_block("acknowledged"), 0)
    # Two compactions remove the checksum from the checkpoint log.
    for image in 2 * images:
        old_page = os.pread(image, BLOCK, delta_offset)
        while os.pread(image, BLOCK, delta_offset) == old_page:
            handle.pwrite(os.urandom(MIB), 8 * MIB)
    assert cluster.healthy()
    cluster.stop("node2")
    discard_scattered_blocks(handle, 64 * MIB, 512 * MIB)
    fill_volume(handle, 2048, 4096, "filler")
    handle.shutdown()
    cluster.stop("node0", "node1")
    for image in images[:1] if IS_CONTROL else images:
        os.pwrite(image, b"!" * SECTOR_SIZE, delta_offset)
    assert all(cluster.start(node) for node in cluster.nodes)
    assert read_label(cluster, "volume", 10000, 30) == "zeros"
    assert wait_for(lambda: "finished its resync" in cluster.log("node2", 100), 60)
    label = read_label(cluster, "volume", 0, 8)
    if not expect(label == "acknowledged", f"block 0 is readable: {label}"):
        cluster.identical("volume")
finish("resync from peers with lost checksums")
