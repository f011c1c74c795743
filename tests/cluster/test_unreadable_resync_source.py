"""A lagging replica returns while its only reachable peer is on a disk that fails every read."""

import subprocess
import time

import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect

DATA_SIZE = 4 * MIB
RESYNC_START_SECONDS = 8
READ_TIMEOUT_SECONDS = 25

pytestmark = pytest.mark.root


def is_unchanged_range_readable(volume, timeout_seconds):
    return subprocess.run(["timeout", "--signal=KILL", str(timeout_seconds), "qemu-io", "-r", "-f",
                           "raw", "-c", "read -P 0x61 1M 3M", volume.get_uri()],
                          check=False).returncode == 0


@pytest.mark.parametrize("writer", ["none", "controller", "client"])
def test_lagging_replica_stays_recoverable(new_cluster, mount_power_cut_fs, create_volume, writer):
    cluster = new_cluster
    cluster.configure(nodes=5, volatile_cache=False, journal_size=4 * MIB, scrub_bytes_per_second=0)
    disks = {f"node{index}": mount_power_cut_fs(f"node{index}") for index in range(5)}
    for node, disk in disks.items():
        cluster.set_store_path(node, disk.mount_point / "store.img")
    cluster.start_all()
    volume = create_volume(size=512 * MIB)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * DATA_SIZE, 0)
    volume.wait_until_healthy()
    unreadable_node, lost_node, lagging_node = [
        replica["node"] for replica in volume.get_info()["replicas"]]
    cluster.stop(lagging_node)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"b" * MIB, 256 * MIB)  # The restart does not load its checksum page.
        for _ in range(16):  # Exceeds the journal, so the lagging replica cannot replay.
            handle.pwrite(b"b" * MIB, 0)
    cluster.wait_until_flushed(unreadable_node)
    cluster.stop(unreadable_node)
    cluster.start(unreadable_node)  # It has no cached blocks.
    disks[unreadable_node].send_command("read-errors", 1)

    def is_fault_reported():
        with connect(volume.get_uri()) as handle:
            for offset in range(2 * MIB, DATA_SIZE, 16 * BLOCK_SIZE):
                handle.pread(BLOCK_SIZE, offset)
        return "fails every read" in cluster.run("status").stdout

    cluster.wait_until(is_fault_reported, "the store reports its fault", 1)
    cluster.stop(lost_node, *([] if writer == "controller" else ["controller0"]))
    cluster.start(lagging_node)
    if writer == "client":
        is_unchanged_range_readable(volume, RESYNC_START_SECONDS)
    elif writer == "controller":
        time.sleep(RESYNC_START_SECONDS)
    cluster.kill("gateway0")

    result = cluster.run("volume", "force-recover", volume.name, "--client-stopped", "--yes",
                         check=False)
    assert result.returncode == 0, result.stderr
    cluster.start("gateway0")
    assert is_unchanged_range_readable(volume, READ_TIMEOUT_SECONDS)
    with connect(volume.get_uri()) as handle:
        assert handle.pread(DATA_SIZE, 0) == b"a" * DATA_SIZE
