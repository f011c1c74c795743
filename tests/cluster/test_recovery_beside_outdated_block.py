"""`force-recover` keeps the highest log although a lower one has a damaged block's older data."""

import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.disks import copy_store, read_nonzero_blocks
from harness.volume import connect

# Twice the journal, so the overwrite has been flushed when the last write completes.
VOLUME_SIZE = 32 * MIB
OVERWRITE = b"b" * BLOCK_SIZE


@pytest.mark.parametrize("is_damaged", [False, True])
def test_outdated_block_does_not_refuse_the_recovery(cluster, create_volume, directory, is_damaged):
    volume = create_volume(size=VOLUME_SIZE)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        volume.wait_until_healthy()
        cluster.stop("node1")
        handle.pwrite(OVERWRITE, 0)
        for offset in range(MIB, VOLUME_SIZE, MIB):
            handle.pwrite(b"c" * MIB, offset)
    for name in ("gateway0", "node2", "node0"):
        cluster.stop(name)
    moved_path = directory / "moved.img"
    copy_store(cluster.get_store_path("node0"), moved_path)
    offsets = [offset for offset, block in read_nonzero_blocks(moved_path) if block == OVERWRITE]
    assert offsets
    with moved_path.open("r+b") as file:
        for offset in offsets if is_damaged else []:
            file.seek(offset + 100)
            file.write(b"!" * 8)
    moved_path.rename(cluster.get_store_path("node0"))
    cluster.get_store_path("node2").unlink()
    for node in reversed(NODES):
        cluster.start(node)
    cluster.wait_until(lambda: "force-recover" in cluster.run("volume", "info", volume.name,
                                                              check=False).stdout,
                       "the volume needs a forced recovery")
    # A learner that is added while the command runs outdates its plan.
    cluster.wait_until(lambda: [replica["condition"] for replica in
                                volume.get_info()["replicas"][3:]] == ["resyncing"],
                       "the controller has added a learner")
    cluster.run("volume", "force-recover", volume.name, "--yes", "--client-stopped")
    cluster.start("gateway0")
    with connect(volume.get_uri()) as handle:
        assert handle.pread(MIB, VOLUME_SIZE - MIB) == b"c" * MIB
