"""The commands beside a store that could not be opened, or whose file system is full."""

import shutil

import pytest

from harness.cluster import MIB, NODES
from harness.disks import fill_file_system, mount_tmpfs
from harness.volume import connect


@pytest.mark.cluster_options(stores_per_node=2)
@pytest.mark.parametrize("starts_without_store", [False, True])
def test_drain_and_remove_count_the_replicas_of_an_unopened_store(cluster, create_volume,
                                                                  starts_without_store):
    create_volume(size=MIB)
    node = next(node for node in cluster.get_status()["nodes"] if node["name"] == "node0")
    store_index = [store["replica_count"] for store in node["stores"]].index(1)
    cluster.stop("node1", "node0")  # No replica can be replaced without a quorum.
    if starts_without_store:
        with cluster.edit_config("node0") as config:
            config["node"]["stores"][store_index]["path"] = "unmounted/store.img"
        cluster.start("node0")
        cluster.stop("node0")

    results = [cluster.run("node", *arguments, check=False)
               for arguments in (["drain", "node0", "--wait"], ["remove", "node0"])]
    assert [result.returncode for result in results] == [1, 1], results


@pytest.mark.cluster_options(stores_per_node=2)
def test_rebuild_fails_beside_unopened_stores(cluster, create_volume):
    create_volume(size=MIB)
    nodes = cluster.get_status()["nodes"]
    cluster.stop("gateway0", "controller0", *NODES, "etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    for node in nodes:
        store_index = [store["replica_count"] for store in node["stores"]].index(1)
        with cluster.edit_config(node["name"]) as config:
            config["node"]["stores"][store_index]["path"] = "unmounted/store.img"
    cluster.start("etcd0", "controller0", *NODES)

    result = cluster.run("catalog", "rebuild", check=False)
    assert result.returncode == 1, result.stdout
    assert "stores of node0, node1, node2 do not answer" in result.stderr
    cluster.run("catalog", "rebuild", "--ignore-absent-stores")


@pytest.mark.root
@pytest.mark.parametrize("is_full", [False, True])
def test_safe_to_stop_does_not_rely_on_a_full_store(new_cluster, create_volume, directory,
                                                    resources, is_full):
    cluster = new_cluster
    cluster.configure(volatile_cache=False)
    mount_point = resources.enter_context(mount_tmpfs(directory / "disk", 64 * MIB))
    cluster.set_store_path("node0", mount_point / "store.img")
    cluster.start_all()
    volume = create_volume(size=16 * MIB)
    with connect(volume.get_uri()) as handle:
        if is_full:
            fill_file_system(mount_point / "filler")
        handle.pwrite(b"a" * MIB, 0)
        if is_full:
            cluster.wait_until(lambda: "wait for space" in cluster.run("status").stdout,
                               "the store of node0 reports its full file system")
        volume.wait_until_healthy()
        result = cluster.run("node", "safe-to-stop", "node1", *([] if is_full else ["--wait"]),
                             check=False)
    assert result.returncode == int(is_full), result
