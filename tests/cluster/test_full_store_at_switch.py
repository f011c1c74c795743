"""Two stores of release 0.1 stay at format version 1, because their file systems are full."""

import shutil
import subprocess

import pytest

from harness.cluster import MIB, NODES
from harness.disks import fill_file_system, mount_tmpfs
from harness.upgrade import OLD_EXECUTABLE, Upgrade
from harness.volume import connect

FULL_NODES = NODES[:2]
VOLUME_SIZE = 8 * MIB
READ_TIMEOUT_SECONDS = 25

pytestmark = [pytest.mark.root, pytest.mark.parametrize("is_full_at_switch", [False, True])]


@pytest.fixture
def volume(new_cluster, create_volume, directory, resources, is_full_at_switch):
    """The file systems of FULL_NODES fill before the switch if `is_full_at_switch`, or after it."""
    if not OLD_EXECUTABLE.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster)
    with upgrade.use_old_release():
        new_cluster.configure(volatile_cache=False)
        for node in FULL_NODES:
            mount_point = resources.enter_context(mount_tmpfs(directory / node, 64 * MIB))
            new_cluster.set_store_path(node, mount_point / "store.img")
        new_cluster.start_all()
    upgrade.restart_new("gateway0", *NODES)
    volume = create_volume(size=VOLUME_SIZE)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * VOLUME_SIZE, 0)
    volume.wait_until_healthy()

    def switch_format(switched_nodes):
        upgrade.restart_new("controller0")
        upgrade.wait_for_switch(switched_nodes)

    if not is_full_at_switch:
        switch_format(list(NODES))
    for node in FULL_NODES:
        new_cluster.wait_until_flushed(node)
        fill_file_system(directory / node / "filler")
    if is_full_at_switch:
        switch_format(["node2"])
    return volume


def test_deletion_frees_the_full_file_systems(new_cluster, volume, directory):
    result = new_cluster.run("volume", "delete", volume.name, "--yes", check=False)
    assert result.returncode == 0, result.stderr
    new_cluster.wait_until(
        lambda: all(shutil.disk_usage(directory / node).free > MIB for node in FULL_NODES),
        "the deletion has returned the space")


def test_volume_is_readable_after_a_grant(new_cluster, volume):
    new_cluster.run("volume", "attach", volume.name, "--to", "gateway0", check=False)
    result = subprocess.run(["timeout", "--signal=KILL", str(READ_TIMEOUT_SECONDS), "qemu-io", "-r",
                             "-f", "raw", "-c", "read -P 0x61 0 4k", volume.get_uri()], check=False)
    assert result.returncode == 0
