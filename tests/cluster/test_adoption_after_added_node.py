"""`node adopt` of a disk copy while a restored etcd lacks a volume and one of its nodes."""

import shutil

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.disks import copy_store
from harness.etcd import run_etcdctl
from harness.processes import run_command
from harness.volume import connect


@pytest.mark.parametrize("adds_node_after_backup", [False, True])
def test_adopted_copy_loses_no_write(new_cluster, directory, adds_node_after_backup):
    cluster = new_cluster
    cluster.configure(nodes=4)
    cluster.start("etcd0", "controller0", "node0", "node1", "gateway0")
    if not adds_node_after_backup:
        cluster.start("node2")
    data_directory = cluster.directory / "etcd0" / "data"
    cluster.stop("etcd0")
    shutil.copytree(data_directory, directory / "backup")
    cluster.start("etcd0")
    if adds_node_after_backup:
        cluster.start("node2")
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
    cluster.kill("node0", "node1", "etcd0")
    shutil.rmtree(data_directory)
    shutil.copytree(directory / "backup", data_directory)
    cluster.start("etcd0")
    live_key = "/walbd/catalog/live-nodes/node0"
    cluster.wait_until(lambda: not run_etcdctl(cluster, "", "get", live_key, check=True).stdout,
                       "the lease of node0 has ended")

    address = cluster.read_config("node3")["node"]["stores"][0]["listen"]
    adoption = cluster.run("node", "adopt", store_id, "--node", "node3", "--address", address,
                           check=False)
    if "cannot fence" in adoption.stderr:
        return
    cluster.start("node3", "node2")
    cluster.run("catalog", "rebuild", "--ignore-absent-stores")
    result = run_command("timeout", 20, "qemu-io", "-r", "-f", "raw", "-c", "read -v 0 1", uri,
                         check=False)
    assert "00000000:  61" not in result.stdout, "the read returned the overwritten value"
