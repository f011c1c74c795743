"""Overcommitted stores that have no free extent."""

import os
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.volume import connect

WRITE_COUNT, WRITE_STRIDE = 160, 4 * MIB


# With the larger `write_size`, the waiting writes exceed the journal's size.
@pytest.mark.parametrize("write_size", [BLOCK_SIZE, 64 * BLOCK_SIZE])
def test_discard_frees_space_for_waiting_writes(new_cluster, create_volume, write_size):
    cluster = new_cluster
    cluster.configure(journal_size=4 * MIB, store_size="512M", overcommit_ratio=4.0)
    cluster.start_all()
    volume = create_volume(size=1024 * MIB)
    content = os.urandom(write_size)
    with connect(volume.get_uri()) as handle:
        def count_pending_requests():
            while handle.aio_in_flight() and handle.poll(100):
                pass
            return handle.aio_in_flight()

        def are_stores_full():
            assert count_pending_requests() > 0
            return "overcommitted and full" in cluster.run("status", check=False).stdout

        for index in range(WRITE_COUNT):
            handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(content)), index * WRITE_STRIDE)
        cluster.wait_until(are_stores_full, "the stores are full")
        handle.aio_trim(64 * WRITE_STRIDE, 0)
        cluster.wait_until(lambda: count_pending_requests() == 0, "every request has completed")
        for index in range(WRITE_COUNT):
            expected = content if index >= 64 else bytes(write_size)
            assert handle.pread(write_size, index * WRITE_STRIDE) == expected


def test_discard_beside_a_resync_without_space_does_not_block_reads(new_cluster, create_volume):
    cluster = new_cluster
    cluster.configure(journal_size=4 * MIB, store_size="1G", overcommit_ratio=8.0)
    for node, size in [("node0", "256M"), ("node1", "320M")]:
        with cluster.edit_config(node) as config:
            config["node"]["stores"][0]["size"] = size
    cluster.start_all()
    volume = create_volume(size=512 * MIB)
    content = os.urandom(BLOCK_SIZE)
    with connect(volume.get_uri()) as handle:
        cluster.stop("node0")
        for index in [*range(60), *[0] * 1500]:
            handle.pwrite(content, index * WRITE_STRIDE)
    cluster.start("node0")
    handle = nbd.NBD()  # An orderly disconnect would wait for the blocked write.
    handle.connect_uri(volume.get_uri())
    cluster.wait_until(lambda: "waits for free space" in cluster.read_log("node0"),
                       "the resync lacks space")

    def has_completed(cookie):
        while handle.poll(1000):
            if handle.aio_command_completed(cookie):
                return True
        return handle.aio_command_completed(cookie)

    # The paused node0 does not report the blocked write.
    for index in range(60, 128):
        cluster.pause("node0")
        cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(content)),
                                   index * WRITE_STRIDE)
        if not has_completed(cookie):
            break
        cluster.resume("node0")
        time.sleep(0.1)
    handle.aio_trim(BLOCK_SIZE, BLOCK_SIZE)
    time.sleep(1)  # Longer than the writer waits before it prioritizes a discard.
    cluster.resume("node0")
    buffer = nbd.Buffer(BLOCK_SIZE)
    cookie = handle.aio_pread(buffer, 0)
    cluster.wait_until(lambda: has_completed(cookie), "the read completes")
    assert buffer.to_bytearray() == content
    cluster.kill("gateway0")  # Its write cannot complete.
