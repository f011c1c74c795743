"""Drains, rebalancing, rolling restarts and the loss of etcd, under a recorded load."""

import json
import shutil

import pytest

from harness.cluster import MIB
from harness.disks import copy_store

VOLUME_SIZE = 32 * MIB


def start_cluster(cluster, nodes, **controller_settings):
    cluster.configure(nodes=nodes)
    with cluster.edit_config("controller0") as config:
        config.setdefault("controller", {}).update(controller_settings)
    cluster.start_all()


def start_loads(create_volume, volume_count):
    volumes = [create_volume(f"volume{index}", VOLUME_SIZE) for index in range(volume_count)]
    loads = [volume.start_load() for volume in volumes]
    for load in loads:
        load.wait_for_writes(4 * MIB)
    return volumes, loads


def check_uninterrupted(volumes, loads):
    for load in loads:
        load.wait_for_writes(MIB)
        assert load.get_counter("session_count") == 1
    for volume in volumes:
        volume.history.stop_loads()
    for volume in volumes:
        volume.check_promises(disk_was_damaged=True)


def count_replicas(cluster, node):
    return sum(replica["node"] == node and replica["role"] == "voter"
               for volume in cluster.get_status()["volumes"] for replica in volume["replicas"])


def run_refused(cluster, *arguments, exit_code=1):
    result = cluster.run(*arguments, check=False)
    assert result.returncode == exit_code, result.stdout + result.stderr
    return result


def test_drain_undrain_and_remove(new_cluster, create_volume):
    cluster = new_cluster
    start_cluster(cluster, 4, rebalance_delay_seconds=1)
    volumes, loads = start_loads(create_volume, 4)
    assert "node drain node0" in run_refused(cluster, "node", "remove", "node0").stderr

    progress = json.loads(cluster.run("node", "drain", "node0", "--wait", "--json").stdout)
    assert progress["drained"] and count_replicas(cluster, "node0") == 0
    assert "too few nodes" in run_refused(cluster, "node", "drain", "node1").stderr
    cluster.run("node", "undrain", "node0")
    cluster.wait_until(lambda: count_replicas(cluster, "node0") == 3, "node0 has its share again")

    cluster.run("node", "drain", "node1", "--wait", "--timeout", "1m")
    cluster.wait_until(lambda: cluster.get_store_status("node1")["replica_count"] == 0,
                       "the old replicas are deleted")
    assert "stop it first" in run_refused(cluster, "node", "remove", "node1").stderr
    cluster.stop("node1")
    cluster.run("node", "remove", "node1")
    status = cluster.get_status()
    assert [node["name"] for node in status["nodes"]] == ["node0", "node2", "node3"]
    assert status["warnings"] == []
    check_uninterrupted(volumes, loads)


def test_dead_node_is_drained_without_waiting_for_the_timeout(new_cluster, create_volume):
    start_cluster(new_cluster, 4)
    volumes, loads = start_loads(create_volume, 2)
    node = volumes[0].get_info()["replicas"][0]["node"]
    new_cluster.kill(node)
    new_cluster.run("node", "drain", node, "--wait")
    check_uninterrupted(volumes, loads)


def test_rolling_restart_replaces_no_replica(new_cluster, create_volume):
    cluster = new_cluster
    start_cluster(cluster, 4, node_down_timeout_seconds=5, rebalance=False)
    volumes, loads = start_loads(create_volume, 1)
    nodes = [replica["node"] for replica in volumes[0].get_info()["replicas"]]
    for index, node in enumerate(nodes):
        cluster.run("node", "maintenance", "start", node, "--duration", "10m")
        cluster.run("node", "safe-to-stop", node, "--wait")
        cluster.stop(node)
        # The first node stays down for longer than the timeout.
        result = run_refused(cluster, "node", "safe-to-stop", nodes[index - 1], "--json", "--wait",
                             "--timeout", 8 if index == 0 else 1)
        assert f"{node} is unreachable" in json.loads(result.stdout)["volumes"][0]["reason"]
        cluster.start(node)
        cluster.run("node", "maintenance", "end", node)
    check_uninterrupted(volumes, loads)
    volumes[0].assert_undamaged()


def test_catalog_is_rebuilt_after_etcd_has_lost_its_data(cluster, create_volume):
    cluster.run("volume", "create", "volume0", "--size", "1G")
    deleted_id = json.loads(cluster.run("volume", "info", "volume0", "--json").stdout)["id"]
    cluster.stop("node2")
    cluster.run("volume", "delete", "volume0", "--yes")
    cluster.stop("controller0")
    cluster.start("node2")
    volumes, loads = start_loads(create_volume, 2)
    cluster.kill("etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    cluster.start("etcd0")

    def get_outcomes(*arguments):
        output = cluster.run("catalog", "rebuild", "--json", *arguments, check=False).stdout
        return sorted(volume["outcome"] for volume in json.loads(output or "[]"))

    expected_outcomes = ["no_quorum", "restored", "restored"]
    cluster.wait_until(lambda: get_outcomes("--dry-run") == expected_outcomes,
                       "the nodes have registered again")
    assert cluster.get_status()["volumes"] == []
    # The other two stores have the tombstone of the deleted volume, which a dry run does not read.
    assert get_outcomes() == ["restored", "restored"]
    cluster.start("controller0")
    assert "a tombstone" in run_refused(cluster, "catalog", "rebuild", deleted_id).stderr
    assert "Restored 0 of 0" in cluster.run("catalog", "rebuild").stdout
    check_uninterrupted(volumes, loads)
    volumes[0].assert_undamaged()


@pytest.mark.cluster_options(store_size="384M")
def test_old_disk_without_room_for_a_second_copy_heals(cluster, create_volume, directory):
    volume = create_volume(size=200 * MIB)
    volume.start_writes(sequential_period=4)
    cluster.wait_until(lambda: cluster.get_statistic("node0", "allocated_bytes") >= volume.size,
                       "the whole volume is allocated")
    volume.history.stop_loads()
    load = volume.start_writes()
    load.wait_for_writes(4 * MIB)
    cluster.stop("node0")
    copy_store(cluster.get_store_path("node0"), directory / "old.img")
    cluster.start("node0")
    load.wait_for_writes(4 * MIB)
    cluster.kill("node0")
    copy_store(directory / "old.img", cluster.get_store_path("node0"))
    cluster.start("node0")
    volume.wait_until_healthy()
    assert "is built in the blocks of suspect replica" in cluster.read_log("node0")
    check_uninterrupted([volume], [load])
    volume.check_without_node("node1")


def test_second_node_of_one_name_is_refused(new_cluster):
    new_cluster.configure(nodes=4)
    with new_cluster.edit_config("node3") as config:
        config["node"]["name"] = "node0"
    new_cluster.start("etcd0", "controller0", "node0")
    store = new_cluster.get_store_status("node0")["id"]
    assert new_cluster.run_dev("start", "node3", check=False).returncode == 1
    assert "node name node0 is used by the running node" in new_cluster.read_log("node3")
    assert new_cluster.get_store_status("node0")["id"] == store


@pytest.mark.cluster_options(store_size="1G")
def test_bad_requests_are_refused_with_their_cause(cluster):
    for arguments, exit_code, cause in [
        (("node", "drain"), 2, "NODE or --rack"),
        (("node", "drain", "--rack", ""), 2, "--rack: must not be empty"),
        (("node", "drain", "node9"), 1, "node9 is not registered"),
        (("node", "safe-to-stop", "--rack", "rack9"), 1, "no node is in rack rack9"),
        (("node", "safe-to-stop", "node0", "--timeout", "5"), 2, "--wait"),
        (("node", "maintenance", "start", "node0", "--duration", "25h"), 2, "86400"),
        (("node", "maintenance", "start", "node0", "--duration", "soon"), 2, "--duration"),
        (("catalog", "rebuild", "volume0"), 2, "hexadecimal"),
        (("volume", "create", "large", "--size", "2G"), 1, "the cluster is full"),
    ]:
        assert cause in run_refused(cluster, *arguments, exit_code=exit_code).stderr, arguments


def test_rebuild_fails_while_stores_do_not_answer(cluster):
    cluster.stop("node1", "node2")
    result = cluster.run("catalog", "rebuild", check=False)
    assert result.returncode == 1
    assert "stores of node1, node2 do not answer" in result.stderr
    cluster.run("catalog", "rebuild", "--ignore-absent-stores")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/deleted_volume_returns.md")
def test_volume_whose_deletion_is_pending_stays_deleted_after_a_loss_of_etcd(cluster):
    nodes = ("node0", "node1", "node2")
    cluster.run("volume", "create", "volume0", "--size", "64M")
    cluster.stop("controller0", *nodes)
    cluster.run("volume", "delete", "volume0", "--yes", "--ignore-unreachable")
    cluster.kill("etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    cluster.start("etcd0")
    cluster.run("catalog", "rebuild", "--dry-run", check=False)
    cluster.start(*nodes)
    cluster.run("catalog", "rebuild", check=False)
    assert cluster.get_status()["volumes"] == []
