"""With one node down, a discard cannot free a full overcommitted store.

Steps: node2's store is twice the size of the others. Stop node0 (not with --control), and write to
new extents of a volume until a write waits for space. Discard the volume's first 256 MiB.
Expected: the discard completes.
Actual: it waits behind that write.
"""
from scenario import *

with Cluster(journal="4M", store="1G", node="overcommit_ratio = 4.0", start=False) as cluster:
    for name in ["node0", "node1"]:
        cluster.edit(name, r"\nsize = .*", '\nsize = "512M"')
    cluster.up()
    cluster.create("volume", "1G")
    handle = cluster.connect("volume")
    if not IS_CONTROL:
        cluster.stop("node0")
    for index in range(160):
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block("data"))), index * 4 * MIB)
    wait_for(lambda: handle.poll(100) >= 0 and not handle.aio_in_flight(), 10, 0)
    assert handle.aio_in_flight(), "no write waits"
    expect(within(20, lambda: handle.trim(256 * MIB, 0) or True) is True, "the discard completes")
finish("discard on a full store")
