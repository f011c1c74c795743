"""`node adopt` of a disk copy while a restored etcd lacks the record of one of its volumes."""

import shutil

import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.disks import copy_store
from harness.etcd import run_etcdctl
from harness.volume import connect


@pytest.mark.parametrize("has_record", [True, False])
def test_adopted_copy_loses_no_write(new_cluster, directory, has_record):
    cluster = new_cluster
    cluster.configure(nodes=4)
    cluster.start("etcd0", "controller0", *NODES, "gateway0")
    data_directory = cluster.directory / "etcd0" / "data"
    if has_record:
        cluster.run("volume", "create", "db", "--size", MIB)
    cluster.stop("etcd0")
    shutil.copytree(data_directory, directory / "backup")
    cluster.start("etcd0")
    if not has_record:
        cluster.run("volume", "create", "db", "--size", MIB)
    store_id = cluster.get_store_status("node0")["id"]
    uri = cluster.run("volume", "uri", "db", "--gateway", "gateway0").stdout.strip()
    with connect(uri) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        cluster.run("volume", "verify", "db")
        cluster.pause("node0")
        copy_store(cluster.get_store_path("node0"), cluster.get_store_path("node3"))
        cluster.resume("node0")
        cluster.kill("node2")
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    cluster.kill("node0", "etcd0")
    shutil.rmtree(data_directory)
    shutil.copytree(directory / "backup", data_directory)
    cluster.start("etcd0", "node2")
    live_key = "/walbd/catalog/live-nodes/node0"
    cluster.wait_until(lambda: not run_etcdctl(cluster, "", "get", live_key, check=True).stdout,
                       "the lease of node0 has ended")

    address = cluster.read_config("node3")["node"]["stores"][0]["listen"]
    adoption = cluster.run("node", "adopt", store_id, "--node", "node3", "--address", address,
                           check=False)
    if not has_record:
        assert adoption.returncode == 1 and "catalog rebuild" in adoption.stderr, adoption
        cluster.run("catalog", "rebuild", "--ignore-absent-stores")
        cluster.run("node", "adopt", store_id, "--node", "node3", "--address", address)
    cluster.start("node3")
    cluster.kill("node1")
    with connect(uri) as handle:
        assert handle.pread(1, 0) == b"b"
