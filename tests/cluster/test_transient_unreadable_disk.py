"""The only disk with some acknowledged writes fails every read, and then works again."""

import subprocess
import time

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.disks import copy_store, flip_bits, read_nonzero_blocks
from harness.volume import connect

VOLUME_SIZE = 4 * MIB
REPAIR_SECONDS = 12
READ_TIMEOUT_SECONDS = 60

pytestmark = pytest.mark.root


def corrupt_last_block(store_path, content):
    """Damages the last block that equals `content`, which lies after the journal."""
    flip_bits(store_path, [max(offset for offset, block in read_nonzero_blocks(store_path)
                               if block == content)])


@pytest.mark.parametrize("third_replica, exceeds_timeout", [
    ("lagging", False), ("lagging", True), ("damaged", False), ("damaged", True)])
def test_writes_survive_a_transient_read_fault(new_cluster, mount_power_cut_fs, create_volume,
                                               directory, third_replica, exceeds_timeout):
    cluster = new_cluster
    cluster.configure(nodes=5, volatile_cache=False, journal_size=4 * MIB)
    if exceeds_timeout:
        with cluster.edit_config("controller0") as config:
            config.setdefault("controller", {})["node_down_timeout_seconds"] = 3
    disk = mount_power_cut_fs("node0")
    cluster.set_store_path("node0", disk.mount_point / "store.img")
    cluster.start_all()
    cluster.run("node", "drain", "node3", "node4")
    volume = create_volume(size=VOLUME_SIZE)
    cluster.run("node", "undrain", "node3", "node4")
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * VOLUME_SIZE, 0)
    volume.wait_until_healthy()
    cluster.stop("controller0", "node1", "node2")
    copy_store(cluster.get_store_path("node1"), directory / "old.img")
    cluster.start("node1", *(["node2"] if third_replica == "damaged" else []))
    with connect(volume.get_uri()) as handle:
        for _ in range(16):  # Exceeds the journal, so a stopped node2 cannot replay.
            handle.pwrite(b"b" * MIB, 0)
        if third_replica == "damaged":  # Without a controller, only this session updates replicas.
            volume.wait_until_healthy()
    if third_replica == "damaged":
        cluster.wait_until_flushed("node2")
    cluster.wait_until_flushed("node0")
    cluster.stop("node0")
    cluster.start("node0")  # It has no cached blocks.
    disk.send_command("read-errors", 1)

    def is_fault_reported():
        with connect(volume.get_uri()) as handle:
            for offset in range(2 * MIB, VOLUME_SIZE, 16 * BLOCK_SIZE):
                handle.pread(BLOCK_SIZE, offset)
        return "fails every read" in cluster.run("status").stdout

    cluster.wait_until(is_fault_reported, "the store reports its fault", 1)
    cluster.stop("node1")
    if third_replica == "damaged":
        cluster.stop("node2")
        corrupt_last_block(cluster.get_store_path("node2"), b"b" * BLOCK_SIZE)
    copy_store(directory / "old.img", cluster.get_store_path("node1"))
    cluster.start("node1", "node2", "controller0")
    time.sleep(REPAIR_SECONDS)
    disk.send_command("read-errors", 0)
    cluster.wait_until(lambda: "fails every read" not in cluster.run("status").stdout,
                       "the store is readable")

    result = subprocess.run(["timeout", "--signal=KILL", str(READ_TIMEOUT_SECONDS), "qemu-io", "-r",
                             "-f", "raw", "-c", "read -P 0x62 0 1M", volume.get_uri()], check=False)
    assert result.returncode == 0, volume.get_info()
