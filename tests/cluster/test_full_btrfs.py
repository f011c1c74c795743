"""A store file on a copy-on-write file system that is full."""

import os
import shutil
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.disks import fill_file_system
from harness.processes import run_command
from harness.volume import connect

WRITE_SIZE = 16 * BLOCK_SIZE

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
    volume.check_promises()
    new_cluster.wait_until_flushed("node0")
    fill_file_system(mount_point / "filler")
    # node0 cannot flush now. An unbounded load could fill its journal, and leave it behind.
    offsets = range(0, volume.size, volume.size // (4 * MIB // WRITE_SIZE))
    blocks = {offset: os.urandom(WRITE_SIZE) for offset in offsets}
    with connect(volume.get_uri()) as handle:
        for offset, block in blocks.items():
            handle.pwrite(block, offset)
        assert all(handle.pread(WRITE_SIZE, offset) == block for offset, block in blocks.items())
    volume.wait_until_healthy()
    volume.verify()
    volume.assert_undamaged()
    full_block_count = store_path.stat().st_blocks
    new_cluster.run("volume", "delete", volume.name, "--yes")
    new_cluster.wait_until(lambda: store_path.stat().st_blocks < full_block_count,
                           "the store file shrinks")
