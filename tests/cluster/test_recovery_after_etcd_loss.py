"""`force-recover` after a loss of etcd, before the nodes of the present members have registered."""

import json
import shutil

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect


@pytest.mark.parametrize("etcd_fault,replaces_disks", [
    ("none", False), ("none", True), ("loss", False), ("loss", True), ("restore", False),
    ("restore", True), ("earlier_loss", True)])
def test_unregistered_members_are_not_discarded(new_cluster, create_volume, directory, etcd_fault,
                                                replaces_disks):
    def list_member_nodes():
        return [replica["node"] for replica in volume.get_info()["replicas"]]

    def write_block(character):
        with connect(volume.get_uri()) as handle:
            handle.pwrite(character * BLOCK_SIZE, 0)

    def count_registered_nodes():
        cluster.run("catalog", "rebuild", "--dry-run", check=False)
        return len(json.loads(cluster.run("node", "list", "--json", check=False).stdout or "[]"))

    def count_replicas():
        return sum(node["stores"][0]["replica_count"] for node in cluster.get_status()["nodes"])

    def replace_disks():
        for node in former_nodes[1:]:
            cluster.stop(node)
            cluster.get_store_path(node).unlink()
            cluster.start(node)

    cluster = new_cluster
    cluster.configure(nodes=6)
    added_nodes = ["node3", "node4", "node5"]
    cluster.start(*(name for name in cluster.list_processes() if name not in added_nodes))
    volume = create_volume(size=MIB)
    volume_id = volume.get_info()["id"]
    write_block(b"a")
    volume.wait_until_healthy()
    former_nodes = list_member_nodes()
    data_directory = cluster.directory / "etcd0" / "data"
    if etcd_fault == "restore":
        cluster.stop("etcd0")
        shutil.copytree(data_directory, directory / "backup")
        cluster.start("etcd0")
    cluster.start(*added_nodes)
    cluster.stop(former_nodes[0])  # It keeps its replica.
    for node in former_nodes:
        cluster.run("node", "drain", node, "--wait")
    write_block(b"b")
    present_nodes = list_member_nodes()
    if replaces_disks and etcd_fault != "earlier_loss":
        replace_disks()
    cluster.stop(*present_nodes)
    cluster.start(former_nodes[0])
    if etcd_fault == "restore":
        cluster.stop(*former_nodes)
        cluster.kill("etcd0", "controller0")
        shutil.rmtree(data_directory)
        shutil.copytree(directory / "backup", data_directory)
        cluster.start("etcd0", *former_nodes, "controller0")
    elif etcd_fault in ("loss", "earlier_loss"):
        cluster.kill("etcd0")
        shutil.rmtree(data_directory)
        cluster.start("etcd0")
        cluster.wait_until(lambda: count_registered_nodes() == 3, "three nodes have registered")
        cluster.run("catalog", "rebuild", volume_id, check=False)
        if etcd_fault == "earlier_loss":
            replace_disks()

    result = cluster.run("volume", "force-recover", volume.name, "--yes", check=False)
    cluster.start(*present_nodes)
    cluster.run("node", "undrain", *former_nodes)
    volume.wait_until_healthy()
    cluster.wait_until(lambda: count_replicas() == 3, "the former members are deleted")
    with connect(volume.get_uri()) as handle:
        assert handle.pread(BLOCK_SIZE, 0)[:1] == b"b", result.stdout
