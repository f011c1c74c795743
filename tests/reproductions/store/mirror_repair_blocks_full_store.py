"""A store on a full file system never opens if its last checkpoint is only in mirror 0.

Steps: leave one free block in each node's file system (two with --control), overwrite a block, and
restart the nodes.
Expected: the block is readable, and `volume delete` frees space.
Actual: recovery retries the write of mirror 1 for good, and no node listens.
"""
from full_file_system import fill_file_system, mount_store_file_systems, write_range
from scenario import *

FREE_BLOCK_COUNT = 2 if IS_CONTROL else 1

with Cluster(journal="4M", store="512M", start=False) as cluster:
    mount_store_file_systems(cluster, 64)
    cluster.up()
    cluster.create("volume", "16M")
    handle = cluster.connect("volume")
    write_range(handle, 2)
    time.sleep(3)  # Lets the stores finish their checkpoints.
    for node in cluster.nodes:
        fill_file_system(cluster.path(node, "disk"))
        filler_path = cluster.path(node, "disk", "other-data")
        os.truncate(filler_path, os.path.getsize(filler_path) - FREE_BLOCK_COUNT * BLOCK)
    for _ in range(4):
        handle.pwrite(make_block("acknowledged"), 0)
        time.sleep(0.5)
    handle.shutdown()
    cluster.stop(*cluster.nodes)
    cluster.start(*cluster.nodes, wait=False)
    label = read_label(cluster, "volume", 0, 20)
    expect(label == "acknowledged", f"block 0 is readable: {label}")
    result = cluster.cli("volume", "delete", "volume", "--yes", "--force", timeout=30)
    expect(result.returncode == 0, f"the deletion succeeds: {result.text}")
finish("restart on a full file system")
