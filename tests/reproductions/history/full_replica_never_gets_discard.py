"""If only one of a volume's overcommitted stores is full, a discard never frees it, and that
replica stays behind.

node2's store is smaller than the others. --control stops writing before it is full.
"""
from full_store import *

cluster = create_overcommitted_cluster(start=False)
for name in ("node0", "node1"):
    cluster.edit(name, r"\nsize = \d+", '\nsize = "1G"')
with cluster:
    cluster.up()
    cluster.create("volume", "1G")
    handle = cluster.connect("volume")
    for extent_index in range(30 if IS_CONTROL else 60):  # node2 has room for 45.
        handle.pwrite(make_block("data"), extent_index * EXTENT)
    time.sleep(2)
    handle.trim(GIB - EXTENT, EXTENT)
    for _ in range(20):  # The peers' journals wrap, so a replay is no longer possible.
        fill_volume(handle, 0, 1016, "data")
    is_healthy = cluster.healthy(45)
    cluster.show()
    expect(
        is_healthy,
        "node2's replica is current within 45 s of a discard that leaves 4 MiB in the volume",
    )
    cluster.stop("node0")
    expect(
        wait_for_reply(handle, submit_write(handle, 0), 30),
        "with node0 stopped, an overwrite completes within 30 s",
    )
    note("gateway:\n" + cluster.log("gateway0", 1))
finish("the discard does not free node2's store" if failures else "the discard frees every store")
