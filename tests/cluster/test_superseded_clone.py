"""A clone with a node's name and address starts while that node is paused."""

import pytest

from harness.cluster import MIB
from harness.disks import copy_store
from harness.volume import connect


@pytest.mark.cluster_options(nodes=4)
@pytest.mark.parametrize("stops_original", [False, True])
def test_superseded_clone_exits(cluster, create_volume, stops_original):
    cluster.stop("node3")
    cluster.run("node", "remove", "node3")
    volume = create_volume(size=MIB)
    cluster.stop("node0")
    copy_store(cluster.get_store_path("node0"), cluster.get_store_path("node3"))
    cluster.start("node0")
    address = cluster.read_config("node0")["node"]["stores"][0]["listen"]
    with cluster.edit_config("node3") as config:
        config["node"]["name"] = "node0"
        config["node"]["stores"][0]["advertise"] = address
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * MIB, 0)
        volume.wait_until_healthy()
    cluster.stop("node0")  # Publishes its progress.
    cluster.start("node0")

    cluster.pause("node0")
    cluster.start("node3")
    cluster.allow_exit("node3")
    log_size = len(cluster.read_log("node3"))
    cluster.resume("node0")
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"b" * MIB, 0)
        # The disk with more writes prevails, and the quorum need not have included the original.
        volume.wait_until_healthy()
    cluster.wait_until(lambda: "is now held by" in cluster.read_log("node3"),
                       "the clone has stopped serving")
    if stops_original:
        cluster.stop("node0")

    def has_restarted() -> bool:
        return "node0 is ready" in cluster.read_log("node3")[log_size:]

    cluster.wait_until(lambda: has_restarted() or not cluster.is_alive("node3"),
                       "the clone exits or starts again")
    assert not has_restarted()
