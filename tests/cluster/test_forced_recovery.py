"""`volume force-recover` continues from a complete copy, and never from a half-copied one."""

import os
import pty
import subprocess

import pytest

from harness.cluster import MIB, NODES
from harness.disks import copy_store
from harness.processes import TIMEOUT_SECONDS
from harness.volume import connect
from test_conflicting_layouts import commit_learner
from test_images import start_command

# Twice the journal, so a replica that misses one pass over the volume needs a resync.
VOLUME_SIZE = 32 * MIB
SLOW_RESYNC = "1M"


def fill_volume(volume, byte):
    with connect(volume.get_uri()) as handle:
        for offset in range(0, volume.size, MIB):
            handle.pwrite(byte * MIB, offset)


def assert_filled_with(volume, byte):
    volume.wait_until_healthy()
    with connect(volume.get_uri()) as handle:
        for offset in range(0, volume.size, MIB):
            assert handle.pread(MIB, offset) == byte * MIB, f"wrong content at offset {offset}"
    volume.verify()


def set_resync_rate(cluster, rate, *nodes):
    for node in nodes:
        with cluster.edit_config(node) as config:
            config["node"]["resync_bytes_per_second"] = rate


def save_store(cluster, node, path):
    """Copies the disk of a node, which then restarts and so makes the copy an old one."""
    cluster.stop(node)
    copy_store(cluster.get_store_path(node), path)
    cluster.start(node)


def leave_two_suspect_replicas(cluster, volume, directory):
    """Leaves node0 empty, node1 complete with "a" and stopped, and node2 half resynced."""
    fill_volume(volume, b"a")
    volume.wait_until_healthy()
    save_store(cluster, "node1", directory / "complete.img")
    fill_volume(volume, b"b")
    volume.wait_until_healthy()
    cluster.stop("node2")
    fill_volume(volume, b"c")
    set_resync_rate(cluster, SLOW_RESYNC, "node2")
    cluster.start("node2")
    volume.wait_until_resyncing("node2")
    save_store(cluster, "node2", directory / "resyncing.img")

    cluster.stop(*NODES)
    set_resync_rate(cluster, "400M", "node2")
    cluster.get_store_path("node0").unlink()
    copy_store(directory / "complete.img", cluster.get_store_path("node1"))
    copy_store(directory / "resyncing.img", cluster.get_store_path("node2"))
    cluster.start("node0", "node2")
    assert volume.get_replica("node2")["state"] == "suspect"


def test_suspect_replica_that_is_half_resynced_is_not_chosen(cluster, create_volume, directory):
    volume = create_volume(size=VOLUME_SIZE)
    leave_two_suspect_replicas(cluster, volume, directory)
    refusal = cluster.run("volume", "force-recover", volume.name, "--yes", check=False)
    assert refusal.returncode != 0 and "no complete copy" in refusal.stderr

    cluster.start("node1")
    recovery = cluster.run("volume", "force-recover", volume.name, "--yes")
    assert "its replica on node1" in recovery.stdout
    assert_filled_with(volume, b"a")


@pytest.mark.cluster_options(nodes=4)
def test_discarded_replica_is_readmitted_if_no_member_is_complete(cluster, create_volume):
    volume = create_volume(size=VOLUME_SIZE)
    fill_volume(volume, b"a")
    volume.wait_until_healthy()
    lost, discarded, survivor = (replica["node"] for replica in volume.get_info()["replicas"])
    cluster.stop("controller0", lost, discarded)  # Without a writer, the new replicas stay empty.
    others = [node for node in (*NODES, "node3") if node not in (discarded, survivor)]
    cluster.stop(*(node for node in others if node != lost))
    cluster.get_store_path(lost).unlink()
    cluster.start(*others)
    cluster.run("volume", "force-recover", volume.name, "--yes")

    cluster.stop(survivor)
    cluster.get_store_path(survivor).unlink()
    cluster.start(survivor, discarded, "controller0")
    assert "force-recover" in volume.get_info()["problem"]
    recovery = cluster.run("volume", "force-recover", volume.name, "--yes")
    assert f"its replica on {discarded}" in recovery.stdout
    assert "no longer a member" in recovery.stdout
    assert_filled_with(volume, b"a")


@pytest.mark.cluster_options(nodes=5)
@pytest.mark.parametrize("change", ["learner", "survivor"])
def test_outdated_plan_is_replaced_only_for_the_same_survivor(cluster, create_volume, resources,
                                                              change):
    volume = create_volume(size=MIB)
    fill_volume(volume, b"a")
    volume.wait_until_healthy()
    survivor, *others = (replica["node"] for replica in volume.get_info()["replicas"])
    spare_node = min({f"node{index}" for index in range(5)} - {survivor, *others})
    spare_store = cluster.get_store_status(spare_node)
    cluster.stop("controller0", *others)
    keyboard, terminal = (resources.enter_context(os.fdopen(descriptor, "wb", buffering=0))
                          for descriptor in pty.openpty())
    with start_command(cluster, "volume", "force-recover", volume.name, "--client-stopped",
                       stdin=terminal, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as command:
        assert b"Really" in os.read(command.stderr.fileno(), 4096)
        if change == "learner":
            commit_learner(cluster, volume, 1, spare_store)
        else:
            cluster.stop(survivor)
            cluster.start(others[0])
        keyboard.write(b"y\ny\n")
        _, errors = command.communicate(timeout=TIMEOUT_SECONDS)
    if change == "learner":
        assert command.returncode == 0 and b"Really" in errors, errors
        cluster.start("controller0")
        assert_filled_with(volume, b"a")
    else:
        assert command.returncode == 1 and b"run force-recover again" in errors, errors
