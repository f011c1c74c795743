"""A cluster of format version 1 or 2 is upgraded while it is stopped. See docs/upgrading.md."""

import os

import pytest

from harness.cluster import MIB, NODES
from harness.disks import copy_store, fill_file_system, mount_tmpfs, read_nonzero_blocks
from harness.etcd import read_persistent_keys
from harness.fixtures import check_fixture_volumes, load_fixture_cluster, make_block
from harness.processes import assert_fails
from harness.upgrade import RELEASE_0_3, Upgrade

ADVICE = "Upgrade the running cluster to release 0.3 first, or stop every server and VM"
# A block keeps its CRC32C if these bytes are added to it with XOR.
CRC32C_POLYNOMIAL = bytes.fromhex("f176ec0501")
needs_release_0_3 = pytest.mark.skipif(not RELEASE_0_3.executable.exists(),
                                       reason="needs scripts/build-releases.sh")


@pytest.fixture
def cluster(new_cluster):
    load_fixture_cluster(new_cluster, "v1")
    return new_cluster


@pytest.fixture
def upgrade(cluster):
    """Release 0.3 runs the cluster at version 1, because gateway0 is down."""
    upgrade = Upgrade(cluster)
    upgrade.start_old("controller0", *NODES)
    return upgrade


def read_settled_keys(cluster):
    """Omits the keys that running servers write by themselves."""
    prefixes = ("/walbd/cluster", "/walbd/leader", "/walbd/access-policies/", "/walbd/gateways/",
                "/walbd/controllers/")
    return {key: value for key, value in read_persistent_keys(cluster).items()
            if key.startswith(prefixes)}


@needs_release_0_3
@pytest.mark.parametrize("role", ["controller", "node", "gateway"])
def test_server_is_refused_by_a_running_cluster_and_changes_nothing(upgrade, cluster, role):
    if role != "gateway":
        cluster.stop(f"{role}0")
    keys = read_settled_keys(cluster)
    blocks = list(read_nonzero_blocks(cluster.get_store_path("node0")))
    result = cluster.run(role, "--config", cluster.get_config_path(f"{role}0"), check=False)
    assert_fails(result, ADVICE)
    assert read_settled_keys(cluster) == keys
    if role == "node":
        assert list(read_nonzero_blocks(cluster.get_store_path("node0"))) == blocks


def test_commands_are_refused_until_a_controller_has_converted_the_cluster(cluster):
    keys = read_persistent_keys(cluster)
    for command in (["status"], ["volume", "delete", "data", "--yes"], ["catalog", "rebuild"]):
        assert_fails(cluster.run(*command, check=False), ADVICE)
    assert read_persistent_keys(cluster) == keys
    cluster.start("controller0")
    assert cluster.get_status()["format"]["version"] == RELEASE_0_3.format_version


@needs_release_0_3
def test_servers_wait_for_the_leases_of_killed_servers(upgrade, cluster):
    cluster.kill("controller0", *NODES)
    cluster.start(*NODES, "gateway0", "controller0", wait=False)
    cluster.wait_until(lambda: cluster.has_become_ready("controller0"), "the conversion")
    upgrade.wait_for_switch(NODES)
    check_fixture_volumes(cluster)


@needs_release_0_3
def test_running_cluster_is_upgraded_through_release_0_3(upgrade, cluster):
    upgrade.start_old("gateway0")
    cluster.wait_until(lambda: all(upgrade.read_store_versions(node) == {3} for node in NODES),
                       "the stores have version 3")
    upgrade.restart_new(*NODES, "gateway0", "controller0")
    upgrade.wait_for_switch(NODES)
    check_fixture_volumes(cluster)


@pytest.mark.root
def test_store_on_a_full_file_system_serves_only_after_its_conversion(cluster, directory,
                                                                      resources):
    mount_point = resources.enter_context(mount_tmpfs(directory / "full", 64 * MIB))
    copy_store(cluster.get_store_path("node0"), mount_point / "store.img")
    cluster.set_store_path("node0", mount_point / "store.img")
    with (mount_point / "store.img").open("r+b") as store:
        os.posix_fallocate(store.fileno(), MIB, 12 * MIB)  # The journal and the checkpoint logs.
    fill_file_system(mount_point / "filler")
    cluster.start("controller0", "node1", "node2", "gateway0")
    cluster.start("node0", wait=False)
    cluster.wait_until(lambda: "no space for the conversion" in cluster.run("status").stdout,
                       "the status names the store")
    assert Upgrade(cluster).read_store_versions("node0") == {1}
    assert "serves" not in cluster.read_log("node0").replace("the store serves once", "")

    (mount_point / "filler").unlink()
    check_fixture_volumes(cluster)


def test_scrub_gives_the_blocks_of_a_converted_store_their_hashes(cluster):
    with cluster.edit_config("node0") as config:
        config["node"].update(scrub_bytes_per_second="200M", scrub_interval_seconds=1)
    # Without a gateway, only the scrub reads the block. The second pass follows a complete one.
    cluster.start("controller0", "node0")
    cluster.wait_until(lambda: cluster.get_statistic("node0", "read_blocks") > 3000,
                       "the scrub has read the store twice")
    cluster.stop("node0")
    path = cluster.get_store_path("node0")
    offset = max(offset for offset, block in read_nonzero_blocks(path) if block == make_block(5, 1))
    with path.open("r+b") as store:
        store.seek(offset)
        store.write(bytes(a ^ b for a, b in zip(make_block(5, 1), CRC32C_POLYNOMIAL)))
    cluster.start("node0")
    cluster.wait_until(lambda: cluster.get_statistic("node0", "checksum_error_count") > 0,
                       "the scrub has found the damage")
