"""Damage to a checksum page that a running node has cached."""

import os
import struct

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.volume import connect

JOURNAL_SIZE = 4 * MIB
ROOT_POSITION_OFFSET = (256 << 10) + 32
# The header, the journal, and two checkpoint logs of 1/128 of the store precede the pages.
FIRST_PAGE_OFFSET = MIB + JOURNAL_SIZE + 2 * 16 * MIB


def has_compacted(cluster, node):
    with cluster.get_store_path(node).open("rb") as store:
        return struct.unpack("<Q", os.pread(store.fileno(), 8, ROOT_POSITION_OFFSET))[0] > 0


def test_s9_scrub_restores_a_cached_page_on_each_node(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(journal_size=JOURNAL_SIZE, store_size="2G", volatile_cache=False,
                      scrub_interval_seconds=1)
    cluster.start_all()
    volume, filler = create_volume(size=MIB), create_volume("filler", size=16 * MIB)
    content = os.urandom(BLOCK_SIZE)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(content, 0)
    volume.wait_until_healthy()
    with connect(filler.get_uri()) as handle:
        def write_until_compacted():
            for offset in range(0, 16 * MIB, MIB):
                handle.pwrite(os.urandom(MIB), offset)
            return all(has_compacted(cluster, node) for node in NODES)

        cluster.wait_until(write_until_compacted, "each store has written its checksum pages")
    for node in NODES:
        with cluster.get_store_path(node).open("r+b", buffering=0) as store:
            os.pwrite(store.fileno(), b"!", FIRST_PAGE_OFFSET + 100)
        cluster.wait_until(lambda: "checksum page of extent 0" in cluster.read_log(node),
                           "the scrub has found the damage")
    with connect(filler.get_uri()) as handle:
        handle.pwrite(content, 0)
    filler.wait_until_healthy()
    for node in NODES:
        cluster.wait_until_flushed(node)  # That checkpoint also has the restored checksums.
    cluster.kill(*NODES)
    cluster.start(*NODES)
    with connect(volume.get_uri()) as handle:
        assert handle.pread(2 * BLOCK_SIZE, 0) == content + bytes(BLOCK_SIZE)
