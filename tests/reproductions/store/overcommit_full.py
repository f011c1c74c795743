"""A discard frees a full overcommitted store.

Steps: write to new extents of a volume until a write waits for space (64 writes with --control).
Discard the volume's first 256 MiB, as `fstrim` does.
Expected: the discard completes, and frees the space that the write needs.
In release 0.3 it waits behind that write.
"""
from scenario import *

with Cluster(journal="4M", store="512M", node="overcommit_ratio = 4.0") as cluster:
    cluster.create("volume", "1G")
    handle = cluster.connect("volume")
    for index in range(64 if IS_CONTROL else 256):
        handle.aio_pwrite(
            nbd.Buffer.from_bytearray(bytearray(make_block("data") * 16)), index * 4 * MIB
        )
    wait_for(lambda: handle.poll(100) >= 0 and not handle.aio_in_flight(), 10, 0)
    assert IS_CONTROL or handle.aio_in_flight(), "no write waits"
    expect(within(20, lambda: handle.trim(256 * MIB, 0) or True) is True, "the discard completes")
finish("discard on a full store")
