"""A store that opens after it was reported as damaged counts as up again."""

import os
import time

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect

ROOT_OFFSETS = (256 << 10, 768 << 10)


@pytest.mark.parametrize("restarts_node", [False, True], ids=["reopened", "control"])
def test_store_that_opens_after_a_failure_is_not_failed(cluster, create_volume, restarts_node):
    volume = create_volume(size=8 * MIB)
    content = os.urandom(MIB)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(content, 0)
    cluster.stop("gateway0", "node0", "node1")  # Without node1, the store of node0 is not erased.
    with cluster.get_store_path("node0").open("r+b", buffering=0) as store:
        roots = {offset: os.pread(store.fileno(), BLOCK_SIZE, offset) for offset in ROOT_OFFSETS}
        for offset in roots:
            os.pwrite(store.fileno(), bytes(BLOCK_SIZE), offset)
        cluster.start("node0")
        cluster.wait_until(lambda: "is not erased yet" in cluster.read_log("node0"), "it is kept")
        for offset, block in roots.items():
            os.pwrite(store.fileno(), block, offset)
    cluster.wait_until(lambda: "serves 1 replicas" in cluster.read_log("node0"), "it has opened")
    if restarts_node:
        cluster.stop("node0")
        cluster.start("node0")
    cluster.start("node1", "gateway0")
    deadline = time.monotonic() + 30
    while cluster.get_status()["health"] != "ok" and time.monotonic() < deadline:
        time.sleep(0.5)
    assert cluster.get_status()["health"] == "ok", cluster.run("status").stdout
