"""Stored data of earlier and later versions. See tests/fixtures/README.md."""

import json

import pytest

from harness.access import get_grants
from harness.cluster import BLOCK_SIZE, NODES
from harness.etcd import put_key, read_persistent_keys, run_etcdctl
from harness.fixtures import (FIXTURE_VOLUMES, VERSION_4_WRITES, check_blocks,
                              check_fixture_volumes, load_fixture_cluster, make_block,
                              update_dev_file)
from harness.snapshots import get_uri, list_snapshots
from harness.upgrade import Upgrade
from harness.volume import connect

# The process id of the VM that has the volume "attached", and the revoked certificate's id.
RECORDED_IDS = {"v2": (32406, "3d81b8947ff94a79"), "v3": (6728, "4d0370e78e5375f8"),
                "v3-crashed": (25464, "56a894df7c487c18"),
                "v3-stopped": (25675, "f584fee844c4aa4b"),
                "v4": (16538, "2e82ce1116da6879"), "v4-released": (16262, "2fcd28badc68c82d")}


def list_replica_ids(keys):
    return {member[0] for key, value in keys.items() if key.startswith("/walbd/catalog/volumes/")
            for member in json.loads(value)["members"]}


def check_records_of_version_2(cluster, process_id, certificate_id):
    assert get_grants(cluster, "template") == ["granted"]
    info = json.loads(cluster.run("volume", "info", "attached", "--json").stdout)
    assert info["attachment"] == {"gateway": "gateway1", "process_id": process_id,
                                  "connected": False}
    cluster.run("volume", "detach", "attached", "--force")
    with connect(cluster.run("volume", "uri", "attached").stdout.strip()) as handle:
        assert handle.pread(2 * BLOCK_SIZE, 0) == b"a" * BLOCK_SIZE + bytes(BLOCK_SIZE)
    # The stores' copies restore a revocation that etcd has lost.
    key = f"/walbd/certificates/revoked/gateway:revoked:{certificate_id}"
    cluster.stop("controller0", "gateway0", "gateway1", *NODES)
    run_etcdctl(cluster, "", "del", key, check=True)
    cluster.start(*NODES)
    cluster.wait_until(lambda: key in read_persistent_keys(cluster), "the revocation is restored")


def check_records_of_version_4(cluster):
    histories = {"base": ["first", "deleted", "second", "missed", "base"],
                 "clone": ["first", "deleted", "second", "cloned", "clone"]}
    for name, snapshots in (("base", ["first", "second", "missed"]), ("clone", ["cloned"])):
        assert [snapshot["name"] for snapshot in list_snapshots(cluster, name)] == snapshots
        for state in (*snapshots, name):
            steps = histories[name][:histories[name].index(state) + 1]
            options = ["--snapshot", state] if state in snapshots else []
            with connect(get_uri(cluster, name, *options)) as handle:
                check_blocks(handle.pread(handle.get_size(), 0), 2048,
                             [write for step in steps for write in VERSION_4_WRITES[step]])
        cluster.run("volume", "verify", name)

    def get_info(name):
        return json.loads(cluster.run("volume", "info", name, "--json").stdout)

    assert get_info("base")["labels"] == {"owner": "fixture"}
    assert get_info("clone")["settings"]["parent"]["volume"] == "base"
    attachments = json.loads(cluster.run("attachment", "list", "--json").stdout)
    assert [(entry["volume"], entry["name"]) for entry in attachments] == [("reserved", "client")]
    for node in NODES:
        assert "in 2 shards" in cluster.read_log(node)
        assert cluster.get_statistic(node, "checksum_error_count") == 0


@pytest.mark.parametrize("version", ["v1", *RECORDED_IDS])
def test_cluster_of_an_earlier_version_starts_with_all_its_data(new_cluster, version):
    cluster = new_cluster
    keys = load_fixture_cluster(cluster, version)
    cluster.start_all()

    def connect_volume(name):
        return connect(cluster.run("volume", "uri", name).stdout.strip())

    def wait_until_healthy():
        cluster.wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
                           "every volume has three current replicas")

    check_fixture_volumes(cluster)
    for node in NODES:
        assert cluster.get_statistic(node, "checksum_error_count") == 0

    block_count, writes = FIXTURE_VOLUMES["data"]
    writes = [*writes, (51, 1, 5)]
    with connect_volume("data") as handle:
        handle.pwrite(make_block(51, 5), 51 * BLOCK_SIZE)
        cluster.kill(*NODES)
        cluster.start(*NODES)
        check_blocks(handle.pread(handle.get_size(), 0), block_count, writes)
    wait_until_healthy()
    assert list_replica_ids(read_persistent_keys(cluster)) == list_replica_ids(keys)

    Upgrade(cluster).wait_for_switch(list(NODES))
    cluster.kill(*NODES)
    cluster.start(*NODES)
    with connect_volume("data") as handle:
        check_blocks(handle.pread(handle.get_size(), 0), block_count, writes)
    if version.startswith("v4"):
        check_records_of_version_4(cluster)
    if version != "v1":
        check_records_of_version_2(cluster, *RECORDED_IDS[version])


def test_etcd_of_a_newer_version_is_refused_and_unchanged(cluster):
    cluster.stop("gateway0", "controller0", *NODES)
    put_key(cluster, "/walbd/cluster", '{"version":1000}')
    # A later release has applied another access policy.
    run_etcdctl(cluster, "", "del", "--prefix", "/walbd/access-policies/", check=True)
    keys = read_persistent_keys(cluster)
    commands = [[role, "--config", cluster.get_config_path(f"{role}0")]
                for role in ("controller", "node", "gateway")]
    for command in [*commands, ["volume", "create", "vm1", "--size", "1M"],
                    ["catalog", "rebuild"]]:
        result = cluster.run(*command, check=False)
        assert result.returncode == 1 and "record version 1000" in result.stderr, result
        assert read_persistent_keys(cluster) == keys, command


def test_dev_directory_of_a_newer_version_is_refused_and_unchanged(new_cluster):
    def list_modification_times():
        return {path: path.stat().st_mtime_ns for path in new_cluster.directory.rglob("*")}

    new_cluster.configure()
    update_dev_file(new_cluster, version=1000, later_option=True)
    modification_times = list_modification_times()
    for command in (["up"], ["start", "node0"]):
        result = new_cluster.run_dev(*command, check=False)
        assert result.returncode != 0 and "newer version 1000" in result.stderr, result
    assert list_modification_times() == modification_times
