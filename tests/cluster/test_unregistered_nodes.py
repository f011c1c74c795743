"""After etcd has lost its data, the nodes that cannot reach it are not registered, but may run."""

import contextlib
import json
import shutil

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.network import Network


@pytest.mark.root
@pytest.mark.parametrize("command", ["force-recover", "delete"])
@pytest.mark.parametrize("loses_etcd", [False, True])
def test_quorum_that_serves_a_client_is_not_discarded(new_cluster, resources, command, loses_etcd):
    cluster = new_cluster
    cluster.configure(nodes=5)
    network = resources.enter_context(contextlib.closing(Network()))
    network.start_cluster(cluster)
    cluster.run("volume", "create", "db", "--size", MIB)
    info = json.loads(cluster.run("volume", "info", "db", "--json").stdout)
    survivor, *isolated_nodes = (replica["node"] for replica in info["replicas"])
    handle = nbd.NBD()
    handle.connect_uri(cluster.run("volume", "uri", "db", "--gateway", "gateway0").stdout.strip())
    handle.pwrite(b"a" * BLOCK_SIZE, 0)
    network.partition([*isolated_nodes, "gateway0"])
    cluster.stop(survivor)  # Its claim ends, as it would after the gateway's silence timeout.
    cluster.start(survivor)
    if loses_etcd:
        cluster.kill("etcd0")
        shutil.rmtree(cluster.directory / "etcd0" / "data")
        cluster.start("etcd0")
        cluster.wait_until(lambda: "store_absent" in cluster.run(
            "catalog", "rebuild", "--json", check=False).stdout, f"{survivor} has registered")
        cluster.wait_until(lambda: len(cluster.get_status()["nodes"]) == 3, "3 nodes are listed")
        cluster.run("catalog", "rebuild", info["id"])

    result = cluster.run("volume", command, "db", "--yes", check=False)
    handle.pwrite(b"b" * BLOCK_SIZE, 0)  # The isolated nodes acknowledge it.
    assert result.returncode == 1, result.stdout
