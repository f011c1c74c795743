"""Stored data of earlier and later versions. See tests/fixtures/README.md."""

import json
import struct
import tarfile
import tomllib
from pathlib import Path

import pytest
import tomli_w

from harness.access import get_grants
from harness.cluster import BLOCK_SIZE, NODES
from harness.etcd import put_key, read_persistent_keys, run_etcdctl
from harness.upgrade import Upgrade
from harness.volume import connect

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"

# Each volume's block count and acknowledged writes: (first_block, block_count, version).
# The later clusters have the same.
VERSION_1_VOLUMES = {
    "template": (3072, [(2040, 8, 7)]),
    "data": (2048, [(0, 1100, 1), (100, 20, 0),
                    # node2 has none of the following.
                    (1000, 200, 2),
                    # These are only in the journals.
                    (50, 3, 3), (60, 2, 0), (2047, 1, 4)]),
}
# The process id of the VM that has the volume "attached", and the revoked certificate's id.
RECORDED_IDS = {"v2": (32406, "3d81b8947ff94a79"), "v3": (6728, "4d0370e78e5375f8")}


def make_block(block, version):
    """Version 0 is a block of zeros."""
    return struct.pack("<II", block if version else 0, version) * (BLOCK_SIZE // 8)


def check_blocks(handle, block_count, writes):
    assert handle.get_size() == block_count * BLOCK_SIZE
    versions = {block: version for first_block, count, version in writes
                for block in range(first_block, first_block + count)}
    content = handle.pread(block_count * BLOCK_SIZE, 0)
    assert [block for block in range(block_count)
            if content[block * BLOCK_SIZE:(block + 1) * BLOCK_SIZE]
            != make_block(block, versions.get(block, 0))] == []


def update_dev_file(cluster, **values):
    path = cluster.directory / "dev.toml"
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | values))


def list_replica_ids(keys):
    return {member[0] for key, value in keys.items() if key.startswith("/walbd/catalog/volumes/")
            for member in json.loads(value)["members"]}


def start_fixture_cluster(cluster, version):
    """Returns the keys of the fixture's etcd."""
    with tarfile.open(FIXTURE_DIRECTORY / version / "cluster.tar.xz") as archive:
        cluster.directory.mkdir(mode=0o700)
        archive.extract("dev.toml", cluster.directory)
        update_dev_file(cluster, base_port=cluster.base_port)
        cluster.run_dev("up", "--no-start")  # Creates the certificates and configuration files.
        archive.extractall(cluster.directory)
    for path in cluster.directory.glob("*/layout-key.pem"):
        path.write_bytes((cluster.directory / "layout-key.pem").read_bytes())
    cluster.start("etcd0")
    keys = json.loads((FIXTURE_DIRECTORY / version / "etcd.json").read_text())
    if version != "v1":  # After a crash, a disk opens only at the address of its holder.
        for node in NODES:
            record = json.loads(keys[f"/walbd/catalog/nodes/{node}"])
            with cluster.edit_config(node) as config:
                config["node"]["stores"][0]["listen"] = record["stores"][0]["address"]
    for key, value in keys.items():
        put_key(cluster, key, value)
    cluster.start_all()
    return keys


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


@pytest.mark.parametrize("version", ["v1", "v2", "v3"])
def test_killed_cluster_of_an_earlier_version_starts_with_all_its_data(new_cluster, version):
    cluster = new_cluster
    keys = start_fixture_cluster(cluster, version)

    def connect_volume(name):
        return connect(cluster.run("volume", "uri", name).stdout.strip())

    def wait_until_healthy():
        cluster.wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
                           "every volume has three current replicas")

    wait_until_healthy()
    for name, (block_count, writes) in VERSION_1_VOLUMES.items():
        with connect_volume(name) as handle:
            assert handle.is_read_only() == (name == "template")
            check_blocks(handle, block_count, writes)
        cluster.run("volume", "verify", name)
    for node in NODES:
        assert cluster.get_statistic(node, "checksum_error_count") == 0

    block_count, writes = VERSION_1_VOLUMES["data"]
    with connect_volume("data") as handle:
        handle.pwrite(make_block(51, 5), 51 * BLOCK_SIZE)
        cluster.kill(*NODES)
        cluster.start(*NODES)
        check_blocks(handle, block_count, [*writes, (51, 1, 5)])
    wait_until_healthy()
    assert list_replica_ids(read_persistent_keys(cluster)) == list_replica_ids(keys)

    Upgrade(cluster).wait_for_switch(list(NODES))
    cluster.kill(*NODES)
    cluster.start(*NODES)
    with connect_volume("data") as handle:
        check_blocks(handle, block_count, [*writes, (51, 1, 5)])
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
