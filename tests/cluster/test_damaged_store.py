"""A node formats a store that it cannot open only when no volume can need it."""

import os

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect

ROOT_OFFSETS = (256 << 10, 768 << 10)


@pytest.mark.cluster_options(store_size="512M")
def test_damaged_store_is_kept_while_another_replica_lags(cluster, create_volume):
    volume = create_volume(size=8 * MIB)
    cluster.stop("controller0", "node2")
    content = os.urandom(MIB)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(content, 0)
    cluster.stop("gateway0", "node0")
    with cluster.get_store_path("node0").open("r+b") as store:
        for offset in ROOT_OFFSETS:
            os.pwrite(store.fileno(), bytes(BLOCK_SIZE), offset)
    cluster.start("node2", "node0")

    def count_formats():
        return cluster.read_log("node0").count("formatting store")

    cluster.wait_until(lambda: "no quorum without it" in cluster.read_log("node0")
                       or count_formats() > 1, "node0 decides")
    assert count_formats() == 1
    cluster.start("controller0", "gateway0")
    volume.wait_until_healthy()
    assert count_formats() == 2
    with connect(volume.get_uri()) as handle:
        assert handle.pread(MIB, 0) == content
