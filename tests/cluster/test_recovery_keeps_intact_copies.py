"""`force-recover` uses every intact copy of a block, and any store that has room."""

import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.disks import copy_store, flip_bits, read_nonzero_blocks
from harness.snapshots import get_uri
from harness.volume import connect

# Twice the journal, so the first block has left the journal when the last write completes.
VOLUME_SIZE = 32 * MIB
FIRST_BLOCK = b"a" * BLOCK_SIZE


def overwrite_from(handle, first_offset):
    for offset in range(first_offset, VOLUME_SIZE, MIB):
        handle.pwrite(b"b" * MIB, offset)


def recover_beside_moved_disk(cluster, volume, moved_node):
    """Damages FIRST_BLOCK on node0, and loses node2."""
    path = cluster.get_store_path("node0")
    flip_bits(path, [offset for offset, block in read_nonzero_blocks(path) if block == FIRST_BLOCK])
    moved_path = cluster.get_store_path(moved_node)
    copy_store(moved_path, moved_path.with_suffix(".new"))
    moved_path.with_suffix(".new").rename(moved_path)
    cluster.get_store_path("node2").unlink()
    cluster.stop("controller0")  # A learner for node2 would outdate the plan.
    cluster.start(*NODES)
    cluster.wait_until(lambda: "force-recover" in volume.get_info()["problem"],
                       "the volume needs a forced recovery")
    cluster.run("volume", "force-recover", volume.name, "--from", "node0", "--yes",
                "--client-stopped")
    cluster.start("controller0")


def test_unchanged_block_is_repaired_from_a_replica_that_is_behind(cluster, create_volume):
    volume = create_volume(size=VOLUME_SIZE)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(FIRST_BLOCK, 0)
        overwrite_from(handle, MIB)
        volume.wait_until_healthy()
        cluster.stop("node1")
        handle.pwrite(b"c" * BLOCK_SIZE, MIB)
    cluster.stop("node0", "node2")
    recover_beside_moved_disk(cluster, volume, "node1")
    with connect(volume.get_uri()) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == FIRST_BLOCK
        assert handle.pread(BLOCK_SIZE, MIB) == b"c" * BLOCK_SIZE


def test_snapshot_block_is_repaired_from_the_replica_that_is_discarded(cluster, create_volume):
    volume = create_volume(size=VOLUME_SIZE)
    with connect(volume.get_uri()) as handle:
        handle.pwrite(FIRST_BLOCK, 0)
        cluster.run("snapshot", "create", volume.name, "monday")
        overwrite_from(handle, 0)
    volume.wait_until_healthy()
    cluster.stop(*NODES)
    recover_beside_moved_disk(cluster, volume, "node0")
    with connect(get_uri(cluster, volume.name, "--snapshot", "monday")) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == FIRST_BLOCK


@pytest.mark.parametrize("spare_class", ["fast", "slow"])
def test_other_classes_are_used_only_if_the_class_has_no_room(new_cluster, spare_class):
    cluster = new_cluster
    cluster.configure(nodes=5)
    classes = dict.fromkeys(NODES, "fast") | {"node3": spare_class, "node4": spare_class}
    for node, device_class in classes.items():
        with cluster.edit_config(node) as config:
            config["node"]["stores"][0]["class"] = device_class
    cluster.start_all()
    cluster.run("volume", "create", "db", "--size", "16M", "--class", "fast")
    with connect(get_uri(cluster, "db")) as handle:
        handle.pwrite(FIRST_BLOCK, 0)
    cluster.wait_until(lambda: cluster.get_status()["health"] == "ok", "the volume is healthy")
    replicas = cluster.get_status()["volumes"][0]["replicas"]
    cluster.kill(*(replica["node"] for replica in replicas[1:]))
    plan = cluster.run("volume", "force-recover", "db", "--yes", "--client-stopped").stdout
    assert ("Class fast has no room" in plan) == (spare_class == "slow")
    with connect(get_uri(cluster, "db")) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == FIRST_BLOCK
