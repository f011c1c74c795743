"""A resync fills an overcommitted store and never ends, although the volume's data fits with 40% to
spare.

Steps, with overcommit_ratio = 4: write 60% of a store's capacity near the end of a thin volume.
Stop node2. Discard that data, write the same amount at the start of the volume, and overwrite a
small second volume. Start node2.

Expected: node2 catches up, and is 60% allocated like its peers.
Actual: it copies the new blocks before it reaches the discarded ones, runs out of extents, and
waits for good. Both volumes then stop when another node restarts.
--control puts the new data after the discarded data.
"""
from scenario import *

DATA_BLOCKS = 150 * 256
old_block, new_block = (0, 512 * 256) if IS_CONTROL else (512 * 256, 0)


def get_allocated_percentages(cluster):
    statistics = [node["stores"][0].get("statistics") for node in cluster.status()["nodes"]]
    return [
        100 * entry["allocated_bytes"] // entry["capacity_bytes"] for entry in statistics if entry
    ]


with Cluster(
    journal="16M",
    store="300M",
    node="overcommit_ratio = 4.0",
    controller="node_down_timeout_seconds = 30",
) as cluster:
    cluster.create("thin", "768M")
    cluster.create("small", "8M")
    thin, small = cluster.connect("thin"), cluster.connect("small")
    fill_volume(thin, old_block, DATA_BLOCKS, "old")
    fill_volume(small, 0, 256, "old")
    time.sleep(1)
    cluster.stop("node2")
    thin.trim(DATA_BLOCKS * BLOCK, old_block * BLOCK)
    time.sleep(1)
    fill_volume(small, 0, 256, "new")
    fill_volume(thin, new_block, DATA_BLOCKS, "new")
    time.sleep(1)
    cluster.start("node2")
    is_healthy = cluster.healthy(80)
    expect(
        is_healthy,
        (
            "healthy within 80 s; the stores are allocated to"
            f" {get_allocated_percentages(cluster)} percent"
        ),
    )
    if not is_healthy:
        cluster.show()
    cluster.stop("node0")
    for name, handle in (("thin", thin), ("small", small)):
        result = within(10, lambda: handle.pwrite(make_block("later"), 2000 * BLOCK) or True)
        expect(result is True, f"without node0, a write of {name} completes within 10 s")
finish("resync on an overcommitted store")
