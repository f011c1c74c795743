"""One store of release 0.1 has no space for the format switch, and another node is down."""

import subprocess

import pytest

from harness.cluster import MIB, NODES
from harness.disks import fill_file_system, mount_tmpfs
from harness.upgrade import OLD_EXECUTABLE, Upgrade
from harness.volume import connect

VOLUME_SIZE = 8 * MIB
READ_TIMEOUT_SECONDS = 20

pytestmark = [pytest.mark.root, pytest.mark.parametrize("is_full_at_switch", [False, True])]


@pytest.fixture
def volume(new_cluster, create_volume, directory, resources, is_full_at_switch):
    """The file system of node0 fills before the switch if `is_full_at_switch`, or after it."""
    if not OLD_EXECUTABLE.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster)
    mount_point = resources.enter_context(mount_tmpfs(directory / "node0", 64 * MIB))
    with upgrade.use_old_release():
        new_cluster.configure(volatile_cache=False)
        new_cluster.set_store_path("node0", mount_point / "store.img")
        new_cluster.start_all()
    upgrade.restart_new("gateway0", *NODES)
    volume = create_volume(size=VOLUME_SIZE)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * VOLUME_SIZE, 0)
    volume.wait_until_healthy()
    new_cluster.wait_until_flushed("node0")
    if is_full_at_switch:
        fill_file_system(mount_point / "filler")
    upgrade.restart_new("controller0")
    upgrade.wait_for_switch(list(NODES[1:] if is_full_at_switch else NODES))
    if not is_full_at_switch:
        fill_file_system(mount_point / "filler")
    new_cluster.stop("node2")
    return volume


def test_volume_can_be_deleted(new_cluster, volume):
    result = new_cluster.run("volume", "delete", volume.name, "--yes", check=False)
    assert result.returncode == 0, result.stderr


def test_volume_is_readable_after_a_grant(new_cluster, volume):
    grant = new_cluster.run("volume", "attach", volume.name, "--to", "gateway0", check=False)
    result = subprocess.run(["timeout", "--signal=KILL", str(READ_TIMEOUT_SECONDS), "qemu-io", "-r",
                             "-f", "raw", "-c", "read -P 0x61 0 4k", volume.get_uri()], check=False)
    assert result.returncode == 0, grant.stderr
