"""A store file on a copy-on-write file system that is full."""

import shutil
from pathlib import Path

import pytest

from harness.cluster import MIB
from harness.disks import fill_file_system
from harness.processes import run_command

pytestmark = pytest.mark.root


def test_s7_deletion_returns_space_on_a_full_btrfs(new_cluster, create_volume, directory,
                                                   resources):
    if not shutil.which("mkfs.btrfs") or "btrfs" not in Path("/proc/filesystems").read_text():
        pytest.skip("needs btrfs")
    image_path, mount_point = directory / "btrfs.img", directory / "btrfs"
    mount_point.mkdir()
    run_command("truncate", "--size", 500 * MIB, image_path)
    run_command("mkfs.btrfs", "--quiet", image_path)
    run_command("mount", "-o", "loop", image_path, mount_point)
    resources.callback(run_command, "umount", "--lazy", mount_point)
    store_path = mount_point / "store.img"
    new_cluster.configure(volatile_cache=False)
    new_cluster.set_store_path("node0", store_path)
    new_cluster.start_all()
    volume = create_volume()
    load = volume.start_load(depth=8)
    load.wait_for_writes(4 * MIB)
    fill_file_system(mount_point / "filler")
    load.wait_for_writes(4 * MIB)
    volume.check_promises()
    full_block_count = store_path.stat().st_blocks
    new_cluster.run("volume", "delete", volume.name, "--yes")
    new_cluster.wait_until(lambda: store_path.stat().st_blocks < full_block_count,
                           "the store file shrinks")
