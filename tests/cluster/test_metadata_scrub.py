"""Damage to one copy of a running store's mirrored metadata."""

import os

from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect

JOURNAL_SIZE = 4 * MIB
CHECKPOINT_LOG_SIZE = 16 * MIB
# The superblock, the properties, the root, and the first two blocks of the checkpoint log.
MIRROR_OFFSETS = [
    [0, 516 << 10, 256 << 10, MIB + JOURNAL_SIZE, MIB + JOURNAL_SIZE + BLOCK_SIZE],
    [512 << 10, 772 << 10, 768 << 10, MIB + JOURNAL_SIZE + CHECKPOINT_LOG_SIZE,
     MIB + JOURNAL_SIZE + CHECKPOINT_LOG_SIZE + BLOCK_SIZE],
]


def test_scrub_repairs_each_mirror_of_an_idle_store(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(journal_size=JOURNAL_SIZE, store_size="2G", volatile_cache=False,
                      scrub_interval_seconds=1)
    cluster.start_all()
    volume = create_volume(size=MIB)
    content = os.urandom(BLOCK_SIZE)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(content, 0)
    volume.wait_until_healthy()
    cluster.wait_until_flushed("node0")
    with cluster.get_store_path("node0").open("r+b", buffering=0) as store:
        def is_repaired():
            return all(os.pread(store.fileno(), 8, offset) != b"damaged!"
                       for offsets in MIRROR_OFFSETS for offset in offsets)

        for offsets in MIRROR_OFFSETS:
            for offset in offsets:
                os.pwrite(store.fileno(), b"damaged!", offset)
            os.fsync(store.fileno())
            cluster.wait_until(is_repaired, "the scrub has rewritten the damaged copies")
    cluster.kill("node0", "node1")
    cluster.start("node0")
    with connect(volume.get_uri()) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == content
    cluster.start("node1")
