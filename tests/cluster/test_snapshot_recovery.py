"""`catalog rebuild`, `catalog restore` and `force-recover` on volumes with snapshots and clones."""

import random
import subprocess

import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.processes import TIMEOUT_SECONDS, assert_fails
from harness.snapshots import get_uri, list_snapshots
from harness.volume import connect
from test_catalog_backup import erase_etcd
from test_conflicting_layouts import back_up_etcd, restore_etcd

VOLUME_SIZE = 8 * MIB


class CatalogModel:
    """The expected content of each volume, and of each snapshot by (volume, snapshot)."""

    def __init__(self, cluster):
        cluster.run("volume", "create", "base", "--size", VOLUME_SIZE)
        self.volumes = {"base": bytearray(VOLUME_SIZE)}
        self.snapshots = {}
        self._cluster = cluster
        self._generator = random.Random(1)

    def change_volume(self, volume):
        with connect(get_uri(self._cluster, volume)) as handle:
            for size in [MIB, *[BLOCK_SIZE] * 100]:
                offset = self._generator.randrange(0, VOLUME_SIZE - size, 512)
                self.volumes[volume][offset:offset + size] = data = self._generator.randbytes(size)
                handle.pwrite(data, offset)
            offset = self._generator.randrange(0, VOLUME_SIZE - MIB, BLOCK_SIZE)
            self.volumes[volume][offset:offset + MIB // 2] = bytes(MIB // 2)
            handle.trim(MIB // 2, offset)

    def create_snapshot(self, volume, name):
        """Changes the volume before and after the snapshot."""
        self.change_volume(volume)
        self._cluster.run("snapshot", "create", volume, name)
        self.snapshots[volume, name] = bytes(self.volumes[volume])
        self.change_volume(volume)

    def delete_snapshot(self, volume, name):
        self._cluster.run("snapshot", "delete", volume, name, "--yes")
        del self.snapshots[volume, name]

    def create_clone(self, volume, snapshot, name):
        self._cluster.run("volume", "clone", volume, name, "--snapshot", snapshot)
        self.volumes[name] = bytearray(self.snapshots[volume, snapshot])
        self.change_volume(name)

    def roll_back(self, volume, snapshot):
        self._cluster.run("volume", "rollback", volume, "--snapshot", snapshot, "--yes")
        self.volumes[volume] = bytearray(self.snapshots[volume, snapshot])

    def create_tree(self):
        for name in ("first", "second", "third"):
            self.create_snapshot("base", name)
        self.create_clone("base", "first", "child")
        self.create_snapshot("child", "first")
        self.create_clone("child", "first", "grandchild")
        self.create_clone("base", "second", "sibling")
        wait_until_healthy(self._cluster)

    def assert_content(self):
        for volume, expected in self.volumes.items():
            assert is_content_equal(self._cluster, expected, volume), volume
        for (volume, name), expected in self.snapshots.items():
            assert is_content_equal(self._cluster, expected, volume, "--snapshot", name), (
                volume, name)

    def assert_cluster_matches(self):
        wait_until_healthy(self._cluster)
        assert {volume["name"] for volume in self._cluster.get_status()["volumes"]} == set(
            self.volumes)
        assert {(volume, snapshot["name"]) for volume in self.volumes
                for snapshot in list_snapshots(self._cluster, volume)} == set(self.snapshots)
        self.assert_content()
        for volume in self.volumes:
            self._cluster.run("volume", "verify", volume)


def is_content_equal(cluster, expected, volume, *options):
    with connect(get_uri(cluster, volume, *options)) as handle:
        return handle.pread(VOLUME_SIZE, 0) == expected


def wait_until_healthy(cluster):
    cluster.wait_until(lambda: cluster.get_status()["health"] == "ok", "the cluster is healthy")


def get_volume(cluster, name):
    return next(volume for volume in cluster.get_status()["volumes"] if volume["name"] == name)


def list_member_nodes(cluster, name):
    return [replica["node"] for replica in get_volume(cluster, name)["replicas"]]


def recover_from_node0(cluster, model):
    """Erases the other disks. node0 must be stopped."""
    cluster.kill(*NODES[1:])
    for node in NODES[1:]:
        cluster.get_store_path(node).unlink()
    cluster.start(*NODES)
    for volume in reversed(model.volumes):
        cluster.run("volume", "force-recover", volume, "--yes", "--client-stopped")


@pytest.mark.parametrize("etcd_fault", ["loss", "etcd_backup", "catalog_backup"])
def test_catalog_regains_snapshots_and_clones(cluster, directory, etcd_fault):
    model = CatalogModel(cluster)
    model.create_tree()
    back_up_etcd(cluster, directory / "etcd.backup")
    cluster.run("catalog", "backup", directory / "catalog.backup")
    cluster.run("volume", "flatten", "sibling")
    model.delete_snapshot("base", "second")
    model.delete_snapshot("base", "third")
    model.create_snapshot("base", "third")
    model.create_snapshot("base", "fourth")
    model.create_clone("base", "fourth", "late")
    model.roll_back("base", "first")
    if etcd_fault == "etcd_backup":
        restore_etcd(cluster, directory / "etcd.backup")
    else:
        erase_etcd(cluster)
    if etcd_fault == "catalog_backup":
        cluster.run("catalog", "restore", directory / "catalog.backup")
    cluster.wait_until(lambda: cluster.run("catalog", "rebuild", check=False).returncode == 0
                       and len(cluster.get_status()["volumes"]) == len(model.volumes),
                       "the catalog is rebuilt")
    cluster.wait_until(lambda: cluster.get_status()["gateways"], "gateway0 has registered again")
    model.assert_cluster_matches()
    for clone, *arguments in [("late", "snapshot", "delete", "base", "fourth"),
                              ("grandchild", "snapshot", "delete", "child", "first"),
                              ("child", "volume", "delete", "base")]:
        assert_fails(cluster.run(*arguments, "--yes", check=False), clone)
    model.create_snapshot("base", "fifth")
    model.delete_snapshot("base", "third")
    cluster.kill("gateway0")
    cluster.start("gateway0")
    model.assert_cluster_matches()


def test_forced_recovery_from_a_current_replica_keeps_snapshots_and_clones(cluster):
    model = CatalogModel(cluster)
    model.create_tree()
    cluster.kill("node0")
    recover_from_node0(cluster, model)
    model.create_snapshot("base", "fourth")
    model.assert_cluster_matches()
    cluster.kill("node0")
    model.assert_content()


def test_forced_recovery_from_a_lagging_replica_loses_only_the_snapshots_that_it_missed(cluster):
    model = CatalogModel(cluster)
    model.create_tree()
    cluster.stop("node0")
    old_content = bytearray(model.volumes["base"])
    model.delete_snapshot("base", "third")
    for name in ("third", "fourth"):
        model.create_snapshot("base", name)
    recover_from_node0(cluster, model)
    model.volumes["base"] = old_content
    model.create_snapshot("base", "fifth")
    cluster.wait_until(lambda: list_snapshots(cluster, "base")[-1]["copy_count"] == 3,
                       "the new replicas have the last snapshot")
    assert {snapshot["name"]: snapshot["copy_count"] for snapshot in list_snapshots(cluster, "base")
            } == {"first": 3, "second": 3, "third": 0, "fourth": 0, "fifth": 3}
    for name in ("third", "fourth"):
        for arguments in (("clone", "base", "other"), ("rollback", "base", "--yes")):
            assert_fails(cluster.run("volume", *arguments, "--snapshot", name, check=False),
                         f"has its snapshot {name}")
        model.delete_snapshot("base", name)
    model.assert_cluster_matches()


def test_status_reports_a_snapshot_without_a_copy(cluster):
    model = CatalogModel(cluster)
    cluster.stop("node0")
    model.create_snapshot("base", "lost")
    recover_from_node0(cluster, model)
    cluster.wait_until(lambda: all(replica["current"] for replica
                                   in cluster.get_status()["volumes"][0]["replicas"]),
                       "the new replicas are current")
    assert list_snapshots(cluster, "base")[0]["copy_count"] == 0
    assert any("snapshots: lost" in warning for warning in cluster.get_status()["warnings"])
    assert cluster.run("status", "--check", check=False).returncode == 1


@pytest.mark.cluster_options(nodes=6)
def test_recovery_names_a_lost_clone_and_keeps_the_replicas_that_restore_it(cluster):
    model = CatalogModel(cluster)
    survivor, *peers = list_member_nodes(cluster, "base")
    cluster.stop(survivor)
    model.create_snapshot("base", "first")
    model.create_clone("base", "first", "child")
    cluster.kill(*peers)
    cluster.start(survivor)
    plan = cluster.run("volume", "force-recover", "base", "--yes", "--client-stopped").stdout
    assert "Snapshot first is lost" in plan and "child" in plan
    cluster.start(*peers)
    cluster.wait_until(lambda: len(cluster.get_status()["catalog"]["kept_replicas"]) == 2
                       and "no readable copy" in get_volume(cluster, "child")["problem"],
                       "the replicas are kept, and the clone is unavailable")
    kept_id = cluster.get_status()["catalog"]["kept_replicas"][0]["id"]
    cluster.run("volume", "force-recover", "base", "--from", kept_id, "--yes", "--client-stopped")
    model.assert_content()


@pytest.mark.cluster_options(nodes=4)
def test_recovery_from_before_a_flatten_inherits_again(cluster):
    model = CatalogModel(cluster)
    model.create_snapshot("base", "first")
    model.create_clone("base", "first", "child")
    wait_until_healthy(cluster)
    # The parent keeps a replica on that node, and so has a copy of the snapshot there.
    old_node = min(set(list_member_nodes(cluster, "child"))
                   & set(list_member_nodes(cluster, "base")))
    cluster.stop(old_node)
    cluster.run("node", "drain", old_node, "--wait")
    cluster.run("node", "undrain", old_node)
    cluster.run("volume", "flatten", "child")
    cluster.stop("controller0")
    lost_nodes = list_member_nodes(cluster, "child")
    cluster.kill(*lost_nodes)
    for node in lost_nodes:
        cluster.get_store_path(node).unlink()
    cluster.start(old_node, *lost_nodes)
    for volume in model.volumes:
        cluster.run("volume", "force-recover", volume, "--yes", "--client-stopped")
    cluster.start("controller0")
    model.assert_cluster_matches()


def test_replica_without_a_quorum_keeps_the_layout_of_its_partial_import(cluster, directory,
                                                                         resources):
    size = 32 * MIB
    cluster.run("volume", "create", "source", "--size", size)
    for name, options in (("a", ["--incremental"]), ("b", ["--since", "a"])):
        with connect(get_uri(cluster, "source")) as handle:
            for offset in range(0, size, MIB):
                handle.pwrite(name.encode() * MIB, offset)
        cluster.run("snapshot", "create", "source", name)
        cluster.run("volume", "export", "source", directory / name, "--snapshot", name, *options)
    cluster.run("volume", "delete", "source", "--yes")
    cluster.run("volume", "import", "copy", directory / "a", "--incremental")
    wait_until_healthy(cluster)

    def get_commit_seq():
        return min(replica["commit_seq"] for replica in get_volume(cluster, "copy")["replicas"])

    first_seq = get_commit_seq()
    command = resources.enter_context(subprocess.Popen(
        [cluster.executable, "volume", "import", "copy", "-", "--incremental", "--config",
         cluster.get_config_path()], stdin=subprocess.PIPE))
    resources.callback(command.kill)
    difference = (directory / "b").read_bytes()
    command.stdin.write(difference[:size * 3 // 4])
    command.stdin.flush()
    cluster.wait_until(lambda: get_commit_seq() > first_seq + 10, "each replica has a part")
    cluster.kill("node0")
    command.communicate(difference[size * 3 // 4:], timeout=TIMEOUT_SECONDS)
    assert command.returncode == 0
    cluster.kill(*NODES[1:])
    for node in NODES[1:]:
        cluster.get_store_path(node).unlink()
    cluster.start(*NODES)
    cluster.wait_until(lambda: "waits for a quorum" in cluster.read_log("controller0"),
                       "the controller has withheld the layout")
    plan = cluster.run("volume", "force-recover", "copy", "--yes", "--client-stopped").stdout
    assert "rolled it back to snapshot a" in plan
    cluster.wait_until(lambda: not get_volume(cluster, "copy")["settings"]["rolling_back"],
                       "the controller has undone the import")
    with connect(get_uri(cluster, "copy")) as handle:
        assert all(handle.pread(MIB, offset) == b"a" * MIB for offset in range(0, size, MIB))
