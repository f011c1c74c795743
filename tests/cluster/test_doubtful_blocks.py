"""A resync of the only intact copy of a block whose checksum both peers have lost."""

import json
import os
import struct

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.volume import connect

SECTOR_SIZE = 512
SUPERBLOCK_SIZES_OFFSET = 49
VOLUME_SIZE = 512 * MIB
CONTENT = b"acknowledged".ljust(BLOCK_SIZE, b".")


def get_uri(cluster):
    return cluster.run("volume", "uri", "disk").stdout.strip()


def get_replica(cluster, node):
    info = json.loads(cluster.run("volume", "info", "disk", "--json").stdout)
    return next(replica for replica in info["replicas"] if replica["node"] == node)


def get_delta_page_offset(cluster, node):
    with cluster.get_store_path(node).open("rb") as store:
        fields = os.pread(store.fileno(), 20, SUPERBLOCK_SIZES_OFFSET)
    journal_size, log_size, extent_count = struct.unpack("<QQI", fields)
    return MIB + journal_size + 2 * log_size + extent_count * BLOCK_SIZE


def write_until_compacted(cluster, handle, node):
    offset = get_delta_page_offset(cluster, node)
    with cluster.get_store_path(node).open("rb") as store:
        old_page = os.pread(store.fileno(), BLOCK_SIZE, offset)
        while os.pread(store.fileno(), BLOCK_SIZE, offset) == old_page:
            handle.pwrite(os.urandom(MIB), 8 * MIB)


def overflow_change_records(handle):
    for _ in range(6):
        for offset in range(64 * MIB, VOLUME_SIZE, 2 * BLOCK_SIZE):
            handle.aio_trim(BLOCK_SIZE, offset, lambda error: 1)
            while handle.aio_in_flight() > 256:
                handle.poll(-1)
    while handle.aio_in_flight():
        handle.poll(-1)


def resync_from_peers_without_checksum(cluster, *, discards_next_block):
    """Block 0 is unchanged. The coarsened change records cover it if block 1 is discarded."""
    cluster.configure(journal_size=4 * MIB, store_size="1G", volatile_cache=False)
    cluster.start_all()
    cluster.run("volume", "create", "disk", "--size", VOLUME_SIZE)
    with connect(get_uri(cluster)) as handle:
        handle.pwrite(CONTENT, 0)
        for node in 2 * NODES:  # Two compactions remove the checksum from the checkpoint log.
            write_until_compacted(cluster, handle, node)
        cluster.wait_until(lambda: get_replica(cluster, "node2")["current"], "node2 is current")
        cluster.stop("node2")
        if discards_next_block:
            handle.trim(BLOCK_SIZE, BLOCK_SIZE)
        overflow_change_records(handle)
        handle.pwrite(os.urandom(8 * MIB), 8 * MIB)
    cluster.stop("node0", "node1")
    for node in ("node0", "node1"):
        with cluster.get_store_path(node).open("r+b", buffering=0) as store:
            os.pwrite(store.fileno(), b"!" * SECTOR_SIZE, get_delta_page_offset(cluster, node))
    cluster.start(*NODES)
    with connect(get_uri(cluster)) as handle:
        assert handle.pread(BLOCK_SIZE, 64 * MIB) == bytes(BLOCK_SIZE)
        cluster.wait_until(lambda: "finished its resync" in cluster.read_log("node2").rpartition(
            "cannot replay")[2] and get_replica(cluster, "node2")["current"], "node2 has resynced")


def test_s9_resync_skips_a_block_outside_the_coarsened_change_record(new_cluster):
    resync_from_peers_without_checksum(new_cluster, discards_next_block=False)
    with connect(get_uri(new_cluster)) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == CONTENT


def test_s9_resync_keeps_a_doubtful_copy_until_it_is_accepted(new_cluster, tmp_path):
    cluster = new_cluster
    resync_from_peers_without_checksum(cluster, discards_next_block=True)
    doubtful_count = get_replica(cluster, "node2")["doubtful_block_count"]
    assert doubtful_count > 0
    cluster.kill("node2")
    cluster.start("node2")
    cluster.wait_until(
        lambda: get_replica(cluster, "node2")["doubtful_block_count"] == doubtful_count,
        "node2 reports its doubtful blocks again")
    assert "doubtful copy" in cluster.run("volume", "info", "disk").stdout

    output_directory = tmp_path / "doubtful"
    output_directory.mkdir()
    cluster.run("volume", "export-doubtful", "disk", output_directory)
    assert (output_directory / "node2-0.block").read_bytes() == CONTENT
    assert len(list(output_directory.iterdir())) == doubtful_count

    accept = ("volume", "accept-doubtful", "disk", "--yes", "--offset", 0, "--from")
    assert "node0 has no doubtful block" in cluster.run(*accept, "node0", check=False).stderr
    cluster.stop("node0")
    assert "may have block 0 intact" in cluster.run(*accept, "node2", check=False).stderr
    cluster.start("node0")
    cluster.wait_until(lambda: get_replica(cluster, "node0")["current"], "node0 is current")
    cluster.run(*accept, "node2")
    assert get_replica(cluster, "node2")["doubtful_block_count"] == doubtful_count - 1
    with connect(get_uri(cluster)) as handle:
        assert handle.pread(BLOCK_SIZE, 0) == CONTENT
