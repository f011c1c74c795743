"""`force-recover` after a loss of etcd, beside a stopped former member and a replaced disk."""

import json
import shutil

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect


@pytest.mark.cluster_options(nodes=7)
def test_unregistered_members_are_not_discarded(cluster, create_volume):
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

    volume = create_volume(size=MIB)
    volume_id = volume.get_info()["id"]
    write_block(b"a")
    volume.wait_until_healthy()
    former_nodes = list_member_nodes()
    cluster.stop(former_nodes[0])  # It keeps its replica.
    for node in former_nodes:
        cluster.run("node", "drain", node, "--wait")
    write_block(b"b")
    present_nodes = list_member_nodes()
    cluster.stop(*former_nodes[1:])
    cluster.get_store_path(former_nodes[2]).unlink()
    cluster.start(former_nodes[2])
    cluster.stop(*present_nodes)
    cluster.start(former_nodes[0])
    cluster.kill("etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    cluster.start("etcd0")
    cluster.wait_until(lambda: count_registered_nodes() == 3, "three nodes have registered")
    cluster.run("catalog", "rebuild", volume_id, check=False)

    result = cluster.run("volume", "force-recover", volume.name, "--yes", check=False)
    cluster.start(*present_nodes, former_nodes[1])
    cluster.run("node", "undrain", *former_nodes)
    volume.wait_until_healthy()
    cluster.wait_until(lambda: count_replicas() == 3, "the former members are deleted")
    with connect(volume.get_uri()) as handle:
        assert handle.pread(BLOCK_SIZE, 0)[:1] == b"b", result.stdout
