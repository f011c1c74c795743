"""Copies of a node's disk or of a configuration (P6). node3 to node5 stand for further machines."""

import hashlib
import json
import re
import shlex
import shutil

import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.disks import copy_store, read_nonzero_blocks
from harness.etcd import read_persistent_keys, run_etcdctl
from harness.fixtures import check_fixture_volumes, load_fixture_cluster
from harness.volume import connect

SPARE_NODES = ("node3", "node4", "node5")
VOLUME_SIZE = 16 * MIB


@pytest.fixture
def cluster(new_cluster, cluster_options):
    """Three nodes run, and every block of volume0 has version 1."""
    new_cluster.configure(nodes=6, gateways=2, **cluster_options)
    new_cluster.start("etcd0", "controller0", *NODES, "gateway0")
    new_cluster.run("volume", "create", "volume0", "--size", VOLUME_SIZE)
    write_version(new_cluster, 1)
    return new_cluster


def connect_volume(cluster):
    return connect(cluster.run("volume", "uri", "volume0", "--gateway", "gateway0").stdout.strip())


def write_version(cluster, version):
    with connect_volume(cluster) as handle:
        handle.pwrite(bytes([version]) * VOLUME_SIZE, 0)


def check_version(cluster, version):
    with connect_volume(cluster) as handle:
        content = handle.pread(VOLUME_SIZE, 0)
    assert content.count(version) // BLOCK_SIZE == VOLUME_SIZE // BLOCK_SIZE


def list_replicas(cluster):
    return json.loads(cluster.run("volume", "info", "volume0", "--json").stdout)["replicas"]


def wait_until_healthy_on(cluster, nodes):
    def is_healthy():
        return (cluster.run("status", "--check", check=False).returncode == 0
                and sorted(replica["node"] for replica in list_replicas(cluster)) == sorted(nodes))

    cluster.wait_until(is_healthy, f"volume0 is healthy on {nodes}")


def list_replica_ids(cluster):
    return {replica["id"] for replica in list_replicas(cluster)}


def get_address(cluster, machine):
    return cluster.read_config(machine)["node"]["stores"][0]["listen"]


def copy_machine(cluster, source, destination, node_name=None):
    copy_store(cluster.get_store_path(source), cluster.get_store_path(destination))
    with cluster.edit_config(destination) as config:
        config["node"]["name"] = node_name or destination


def hash_store(path):
    digest = hashlib.sha256()
    for offset, block in read_nonzero_blocks(path):
        digest.update(offset.to_bytes(8) + block)
    return digest.hexdigest()


def start_refused(cluster, machine):
    """Returns what the node logs before it exits, and checks that its disk is unchanged."""
    digest = hash_store(cluster.get_store_path(machine))
    log_size = len(cluster.read_log(machine))
    assert cluster.run_dev("start", machine, check=False).returncode == 1
    assert hash_store(cluster.get_store_path(machine)) == digest
    return cluster.read_log(machine)[log_size:]


def find_adopt_command(message):
    return shlex.split(re.search("`walbd (node adopt [^`]*)`", message)[1])


def wait_until_leases_end(cluster, kind, names):
    def have_ended():
        keys = run_etcdctl(cluster, "", "get", "--prefix", "--keys-only", "/walbd/", check=True)
        return not any(f"live-{kind}/{name}\n" in keys.stdout for name in names)

    cluster.wait_until(have_ended, f"the leases of {names} have ended")


def test_r17_copies_of_three_running_nodes_are_refused(cluster):
    replica_ids = list_replica_ids(cluster)
    for node, spare in zip(NODES, SPARE_NODES):
        # A controller used to prefer the name that sorts first.
        copy_machine(cluster, node, spare, f"copy-of-{node}")
        message = start_refused(cluster, spare)
        assert f"node copy-of-{node} at {get_address(cluster, spare)}" in message
        assert f"held by node {node} at {get_address(cluster, node)}" in message
    write_version(cluster, 2)
    check_version(cluster, 2)
    cluster.kill(*NODES)
    cluster.start(*NODES)
    check_version(cluster, 2)
    wait_until_healthy_on(cluster, NODES)
    assert list_replica_ids(cluster) == replica_ids


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_r17_copies_are_refused_while_the_originals_have_no_lease(cluster, fault):
    replica_ids = list_replica_ids(cluster)
    for node in NODES:
        cluster.wait_until_flushed(node)
    for node, spare, name in zip(NODES, SPARE_NODES, ("node0", "node1", "copy")):
        copy_machine(cluster, node, spare, name)
    getattr(cluster, fault)(*NODES)
    wait_until_leases_end(cluster, "nodes", NODES)
    for node, spare in zip(NODES, SPARE_NODES):
        message = start_refused(cluster, spare)
        assert f"held by node {node} at {get_address(cluster, node)}" in message
    (cluster.resume if fault == "pause" else cluster.start)(*NODES)
    check_version(cluster, 1)
    wait_until_healthy_on(cluster, NODES)
    assert list_replica_ids(cluster) == replica_ids


def test_r17_unedited_clone_of_a_running_node_is_refused(cluster):
    copy_machine(cluster, "node0", "node3", "node0")
    with cluster.edit_config("node3") as config:
        config["node"]["stores"][0]["advertise"] = get_address(cluster, "node0")
    assert "it is running" in start_refused(cluster, "node3")
    replica_ids = list_replica_ids(cluster)
    cluster.kill("node0")
    cluster.start("node0")
    wait_until_healthy_on(cluster, NODES)
    assert list_replica_ids(cluster) == replica_ids


def test_unedited_configuration_of_a_running_node_is_refused(cluster):
    with cluster.edit_config("node3") as config:
        config["node"]["name"] = "node0"
        config["node"]["stores"][0]["advertise"] = get_address(cluster, "node0")
    store_id = cluster.get_store_status("node0")["id"]
    assert cluster.run_dev("start", "node3", check=False).returncode == 1
    assert "node name node0 is used by the running node" in cluster.read_log("node3")
    assert cluster.get_store_status("node0")["id"] == store_id


def test_r17_cleanly_stopped_disks_move_and_their_originals_are_refused(cluster):
    replica_ids = list_replica_ids(cluster)
    cluster.stop(*NODES)
    for node, spare in zip(NODES, SPARE_NODES):
        copy_machine(cluster, node, spare)
    cluster.start(*SPARE_NODES)
    wait_until_healthy_on(cluster, SPARE_NODES)
    write_version(cluster, 2)
    assert "held by node node3" in start_refused(cluster, "node0")
    cluster.stop(*SPARE_NODES)
    for node in NODES:
        assert "old copy" in start_refused(cluster, node)
    cluster.start(*SPARE_NODES)
    check_version(cluster, 2)
    assert list_replica_ids(cluster) == replica_ids
    cluster.run("node", "remove", *NODES)


def test_r17_disk_of_a_node_that_is_cut_off_moves_by_command(cluster):
    cluster.pause("node0")
    copy_machine(cluster, "node0", "node3")
    command = find_adopt_command(start_refused(cluster, "node3"))
    write_version(cluster, 2)
    wait_until_leases_end(cluster, "nodes", ["node0"])
    replica_ids = list_replica_ids(cluster)
    cluster.run(*command)
    cluster.start("node3")
    cluster.allow_exit("node0")
    cluster.resume("node0")
    cluster.wait_for_exit("node0")
    assert "is now held by node node3" in cluster.read_log("node0")
    wait_until_healthy_on(cluster, ["node1", "node2", "node3"])
    assert list_replica_ids(cluster) == replica_ids

    back_command = find_adopt_command(start_refused(cluster, "node0"))
    assert "stop it first" in cluster.run(*back_command, check=False).stderr
    cluster.kill("node1")
    check_version(cluster, 2)


def test_r17_disks_of_all_crashed_nodes_move_by_force(cluster):
    cluster.kill(*NODES)
    wait_until_leases_end(cluster, "nodes", NODES)
    for index, (node, spare) in enumerate(zip(NODES, SPARE_NODES)):
        copy_machine(cluster, node, spare)
        command = find_adopt_command(start_refused(cluster, spare))
        if index == 0:
            assert "pass --force" in cluster.run(*command, check=False).stderr
        cluster.run(*command, "--force")
        cluster.start(spare)
    wait_until_healthy_on(cluster, SPARE_NODES)
    check_version(cluster, 1)
    assert "on node node5 by force" in cluster.run("cluster", "audit").stdout


def test_crashed_node_restarts_at_another_port(cluster):
    cluster.kill("node0")
    with cluster.edit_config("node0") as config:
        config["node"]["stores"][0]["listen"] = get_address(cluster, "node3")
    cluster.start("node0")
    cluster.kill("node1")
    check_version(cluster, 1)


@pytest.mark.threads
def test_r17_node_with_a_refused_disk_serves_its_others(cluster):
    copy_machine(cluster, "node0", "node3")
    with cluster.edit_config("node3") as config:
        stores = config["node"]["stores"]
        stores.append(stores[0] | {"path": "blank.img", "listen": get_address(cluster, "node4")})
    digest = hash_store(cluster.get_store_path("node3"))
    cluster.start("node3")
    status = cluster.get_status()
    assert status["health"] == "degraded"
    assert "held by node node0" in "".join(status["warnings"])
    assert sorted(replica["node"] for replica in list_replicas(cluster)) == list(NODES)

    cluster.stop("node3")
    path = cluster.get_store_path("node3")
    assert hash_store(path) == digest
    cluster.run("node", "format", "--force", path, "--config", cluster.get_config_path("node3"))
    cluster.start("node3")
    wait_until_healthy_on(cluster, NODES)


def test_r17_copy_is_refused_after_etcd_has_lost_its_data(cluster):
    cluster.stop("node0")
    copy_machine(cluster, "node0", "node3")
    cluster.start("node0")
    write_version(cluster, 2)
    cluster.kill("etcd0", "controller0", "gateway0", *NODES)
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    cluster.start("etcd0", "controller0")
    assert "held by node node0" in start_refused(cluster, "node3")
    cluster.start(*NODES, "gateway0")
    cluster.run("catalog", "rebuild")
    check_version(cluster, 2)


def test_r17_copy_of_a_crashed_store_of_release_0_1_is_refused(new_cluster):
    cluster = new_cluster
    load_fixture_cluster(cluster, "v1", nodes=4)
    cluster.start("controller0", "node1", "node2", "gateway0")
    copy_machine(cluster, "node0", "node3")
    assert "held by node node0" in start_refused(cluster, "node3")
    cluster.start("node0")
    check_fixture_volumes(cluster)


def test_second_gateway_of_one_name_is_refused(cluster):
    # A gateway's certificate carries its name.
    for name in ("cert.pem", "key.pem"):
        shutil.copy(cluster.directory / "gateway0" / name, cluster.directory / "gateway1")
    with cluster.edit_config("gateway1") as config:
        config["gateway"]["name"] = "gateway0"
    record = read_persistent_keys(cluster)["/walbd/gateways/gateway0"]
    assert cluster.run_dev("start", "gateway1", check=False).returncode == 1
    log = cluster.read_log("gateway1")
    assert f"running gateway, process {cluster.get_pid('gateway0')} on host" in log
    assert "gateway0/nbd.sock" in log and "gateway1/nbd.sock" in log and "serving" not in log
    assert read_persistent_keys(cluster)["/walbd/gateways/gateway0"] == record

    cluster.kill("gateway0")
    cluster.start("gateway0")
    assert "for a lease to end" not in cluster.read_log("gateway0")

    cluster.pause("gateway0")
    cluster.start("gateway1")
    cluster.resume("gateway0")
    cluster.wait_until(lambda: "is used by a running gateway" in cluster.read_log("gateway0"),
                       "gateway0 reports the other gateway")
    assert "gateway1/nbd.sock" in read_persistent_keys(cluster)["/walbd/gateways/gateway0"]

    def has_warning():
        return "gateway name gateway0 is used by a running gateway" in cluster.run("status").stdout

    cluster.wait_until(has_warning, "status shows both gateways")
    cluster.stop("gateway1")
    cluster.wait_until(lambda: not has_warning(), "gateway0 has its name again")
    assert "gateway0/nbd.sock" in read_persistent_keys(cluster)["/walbd/gateways/gateway0"]


def test_blank_duplicate_that_registers_during_a_restart_exits(cluster):
    cluster.start("node4")  # It could take node0's replica.
    replica_ids = list_replica_ids(cluster)
    address = get_address(cluster, "node0")
    with cluster.edit_config("node3") as config:
        config["node"]["name"] = "node0"
        config["node"]["stores"][0]["advertise"] = address
    cluster.run("node", "maintenance", "start", "node0")
    cluster.stop("node0")
    cluster.start("node3")
    cluster.allow_exit("node3")
    assert sorted(replica["condition"] for replica in cluster.get_status()["volumes"][0]["replicas"]
                  ) == ["current", "current", "unreachable"]
    cluster.start("node0")
    cluster.wait_for_exit("node3")
    assert "node name node0 is used" in cluster.read_log("node3")
    wait_until_healthy_on(cluster, NODES)
    assert list_replica_ids(cluster) == replica_ids
