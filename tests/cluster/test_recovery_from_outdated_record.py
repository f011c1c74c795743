"""`force-recover` with a restored record, while the volume's present members do not answer."""

import json
import shutil

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect


@pytest.mark.cluster_options(nodes=7)
@pytest.mark.parametrize("restores_etcd", [False, True])
def test_silent_members_are_not_discarded(cluster, directory, restores_etcd):
    def list_member_nodes():
        info = json.loads(cluster.run("volume", "info", "db", "--json").stdout)
        return [replica["node"] for replica in info["replicas"]]

    def write_block(character):
        with connect(uri) as handle:
            handle.pwrite(character * BLOCK_SIZE, 0)

    cluster.run("volume", "create", "db", "--size", MIB)
    uri = cluster.run("volume", "uri", "db", "--gateway", "gateway0").stdout.strip()
    write_block(b"a")
    former_nodes = list_member_nodes()
    data_directory = cluster.directory / "etcd0" / "data"
    cluster.stop("etcd0")
    shutil.copytree(data_directory, directory / "backup")
    cluster.start("etcd0")
    cluster.stop(former_nodes[0])  # It keeps its replica.
    for node in former_nodes:
        cluster.run("node", "drain", node, "--wait")
    write_block(b"b")
    present_nodes = list_member_nodes()
    cluster.kill(*present_nodes, "controller0")
    if restores_etcd:
        cluster.kill("etcd0")
        shutil.rmtree(data_directory)
        shutil.copytree(directory / "backup", data_directory)
        cluster.start("etcd0")
    cluster.start(former_nodes[0])

    result = cluster.run("volume", "force-recover", "db", "--yes", check=False)
    cluster.start(*present_nodes, "controller0")
    assert result.returncode == 1, result.stdout
