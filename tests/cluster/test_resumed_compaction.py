"""A crash interrupts a compaction of the checksum pages, and the nodes then restart twice."""

import concurrent.futures
import os
import signal
import struct
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.processes import TIMEOUT_SECONDS
from harness.volume import connect

JOURNAL_SIZE = 4 * MIB
EXTENT_SIZE = 1016 * BLOCK_SIZE
GROUP_EXTENT_COUNT = 32  # The extents of one delta page.
ROOT_POSITION_OFFSET = (256 << 10) + 32
# The header, the journal, and two checkpoint logs of 1/128 of the store precede the pages.
FIRST_PAGE_OFFSET = MIB + JOURNAL_SIZE + 2 * 16 * MIB
DISK_DELAY_MICROSECONDS = 30_000


def read_store(disk, size, offset):
    with (disk.backing_directory / "store.img").open("rb", buffering=0) as store:
        return os.pread(store.fileno(), size, offset)


def read_root_position(disk):
    return struct.unpack("<Q", read_store(disk, 8, ROOT_POSITION_OFFSET))[0]


def pause_in_next_compaction(disk, pid):
    """Sends SIGSTOP to `pid` at its first write of a checksum page."""
    def read_pages():
        return read_store(disk, 2 * GROUP_EXTENT_COUNT * BLOCK_SIZE, FIRST_PAGE_OFFSET)

    pages, deadline = read_pages(), time.monotonic() + TIMEOUT_SECONDS
    while read_pages() == pages:
        if time.monotonic() > deadline:
            raise TimeoutError("no compaction has started")
        time.sleep(0.002)
    os.kill(pid, signal.SIGSTOP)


@pytest.mark.root
@pytest.mark.cluster_options(journal_size=JOURNAL_SIZE, store_size="2G")
@pytest.mark.parametrize("trims_new_extent", [False, True])
def test_data_survives_two_restarts(new_cluster, disks, create_volume, trims_new_extent):
    cluster = new_cluster
    volume, filler = create_volume(size=256 * MIB), create_volume("filler", size=MIB)
    content = os.urandom(BLOCK_SIZE)
    last_offset = (GROUP_EXTENT_COUNT - 1) * EXTENT_SIZE

    def wait_until_flushed():
        for node in NODES:
            cluster.wait_until_flushed(node)

    def write_until_compacted():
        positions = {node: read_root_position(disks[node]) for node in NODES}
        while any(read_root_position(disks[node]) == positions[node] for node in NODES):
            filler_handle.pwrite(os.urandom(MIB), 0)

    with connect(volume.get_uri()) as handle:
        for index in range(GROUP_EXTENT_COUNT):
            handle.pwrite(content, index * EXTENT_SIZE)
        with connect(filler.get_uri()) as filler_handle:
            filler_handle.pwrite(content, 0)  # Its extent belongs to the second delta page.
            wait_until_flushed()
            handle.trim(EXTENT_SIZE, last_offset)
            wait_until_flushed()
            write_until_compacted()
            write_until_compacted()
        wait_until_flushed()
        if trims_new_extent:  # As for a temporary file. Both requests are in one flush round.
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(content)), last_offset)
            handle.trim(BLOCK_SIZE, last_offset)
    wait_until_flushed()

    positions = {node: read_root_position(disks[node]) for node in NODES}
    for disk in disks.values():
        disk.send_command("delay", DISK_DELAY_MICROSECONDS)
    filler_handle = nbd.NBD()
    filler_handle.connect_uri(filler.get_uri())
    buffer = nbd.Buffer.from_bytearray(bytearray(os.urandom(128 * BLOCK_SIZE)))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        pauses = {node: executor.submit(pause_in_next_compaction, disks[node],
                                        cluster.get_pid(node)) for node in NODES}
        crashed_nodes = set()
        while crashed_nodes != set(NODES):
            if filler_handle.aio_in_flight() == 0:
                filler_handle.aio_pwrite(buffer, 0)
            filler_handle.poll(20)
            for node in [node for node in NODES if pauses[node].done()]:
                if node not in crashed_nodes:
                    pauses[node].result()
                    crashed_nodes.add(node)
                    cluster.kill(node)
                    if read_root_position(disks[node]) != positions[node]:
                        pytest.skip(f"{node} completed its compaction before the SIGKILL")
                    disks[node].send_command("delay", 0)
                    cluster.start(node)
    cluster.kill("gateway0")
    cluster.start("gateway0")
    cluster.wait_until(lambda: all(read_root_position(disks[node]) != positions[node]
                                   for node in NODES), "the resumed compactions have completed")
    for node in NODES:
        cluster.stop(node)
        cluster.start(node)

    with connect(volume.get_uri()) as handle:
        for index in range(GROUP_EXTENT_COUNT - 1):
            try:
                assert handle.pread(BLOCK_SIZE, index * EXTENT_SIZE) == content
            except nbd.Error as error:
                raise AssertionError(f"the read of extent {index} failed: {error}") from error
