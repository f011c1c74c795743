"""A clone with a node's name and address starts while that node is paused."""

import pytest

from harness.cluster import MIB
from harness.disks import copy_store
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(nodes=4)


def prepare_clone(cluster, create_volume):
    """Returns a volume of "a". The stopped node3 has a copy of node0's disk from before that."""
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
    return volume


def start_clone_beside_idle_original(cluster):
    """Returns the name of the process that has exited."""
    cluster.pause("node0")
    cluster.start("node3")
    cluster.allow_exit("node0", "node3")
    cluster.resume("node0")
    return cluster.wait_until(
        lambda: next((name for name in ("node0", "node3") if not cluster.is_alive(name)), None),
        "one of the two has exited")


@pytest.mark.parametrize("stops_original", [False, True])
def test_superseded_clone_exits(cluster, create_volume, stops_original):
    volume = prepare_clone(cluster, create_volume)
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="journal/bugs/old_clone_supersedes_idle_original.md")
def test_old_clone_yields_to_an_idle_original(cluster, create_volume):
    prepare_clone(cluster, create_volume)
    if start_clone_beside_idle_original(cluster) == "node0":
        pytest.fail("the original has exited")


def test_old_clone_that_prevails_loses_no_write(cluster, create_volume):
    """The last write is only on the original and on node1, and the clone forms no quorum."""
    volume = prepare_clone(cluster, create_volume)
    cluster.stop("node2")
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"b" * MIB, 0)
    cluster.stop("node0", "node1")
    cluster.start("node0")
    assert start_clone_beside_idle_original(cluster) == "node0"

    # The clone takes over the original's address, as the clone of a machine would.
    cluster.stop("node3")
    with cluster.edit_config("node3") as config:
        config["node"]["stores"][0]["listen"] = config["node"]["stores"][0]["advertise"]
    cluster.stop("gateway0")
    for path in cluster.directory.glob("gateway0/**/commits-*"):  # No witness exposes the clone.
        path.unlink()
    cluster.start("node3", "node2", "gateway0")
    volume.assert_unavailable()

    cluster.start("node1")
    with connect(volume.get_uri()) as handle:
        assert handle.pread(MIB, 0) == b"b" * MIB
