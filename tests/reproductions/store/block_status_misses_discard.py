"""BLOCK_STATUS reports a discarded range as data until the flusher has applied the discard.

Steps: write a range, discard it, and request its status at once (after 1 s with --control).
Expected: HOLE and ZERO.
Actual: no flags.
"""
from scenario import *

with Cluster(journal="32M", store="512M") as cluster:
    cluster.create("volume", "16M")
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.connect_uri(cluster.uri("volume"))
    fill_volume(handle, 0, 5 * MIB // BLOCK, "discarded")
    time.sleep(2)  # Lets the stores flush the writes.
    for offset in range(0, 5 * MIB, MIB):
        handle.trim(MIB, offset)
        if IS_CONTROL:
            time.sleep(1)
        extents = []
        handle.block_status(MIB, offset, lambda *reply: extents.extend(reply[2]))
        expect(extents == [MIB, nbd.STATE_HOLE | nbd.STATE_ZERO], f"hole at {offset}: {extents}")
finish("block status after a discard")
