"""One disk of a node has died or hangs. See docs/nodes.md."""

import os

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.disks import attach_loop_device
from harness.processes import run_command
from harness.volume import connect

pytestmark = pytest.mark.root


def list_store_states(cluster):
    return [store["state"] for node in cluster.get_status()["nodes"] if node["name"] == "node0"
            for store in node["stores"]]


def test_device_without_capacity_fails_its_store(new_cluster, create_volume, directory, resources):
    """Linux sets the capacity of a dead disk to 0."""
    cluster = new_cluster
    if run_command("losetup", "--find", check=False).returncode != 0:
        pytest.skip("needs loop devices")
    cluster.configure(volatile_cache=False)
    device = resources.enter_context(attach_loop_device(directory / "disk", 2048 * MIB))
    cluster.set_store_path("node0", device)
    cluster.start_all()
    volume = create_volume()
    with connect(volume.get_uri()) as handle:
        os.truncate(directory / "disk", 0)
        run_command("losetup", "--set-capacity", device)
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.wait_until(lambda: list_store_states(cluster) == ["failed"], "the store fails")
    assert "has died or shrunk" in cluster.read_log("node0")


def test_node_that_starts_beside_a_hung_disk_starts_its_other_stores(new_cluster,
                                                                     mount_power_cut_fs):
    cluster = new_cluster
    cluster.configure(stores_per_node=2, volatile_cache=False)
    disk = mount_power_cut_fs("node0")
    cluster.set_store_path("node0", disk.mount_point / "store.img")
    cluster.start("etcd0", "controller0")
    with disk.pause():
        cluster.start("node0", wait=False)
        cluster.wait_until(lambda: "formatting store" in cluster.read_log("node0"),
                           "the second store is opened")
    cluster.wait_until(lambda: list_store_states(cluster) == ["up", "up"], "both stores serve")
