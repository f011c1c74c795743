"""Overcommitted stores that have no free extent."""

import os
import time

import nbd

from harness.cluster import BLOCK_SIZE, MIB
from harness.processes import wait_until
from harness.volume import connect

WRITE_STRIDE = 4 * MIB
READ_TIMEOUT_SECONDS = 30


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
    else:
        raise AssertionError("no write waits for an extent")
    handle.aio_trim(BLOCK_SIZE, BLOCK_SIZE)
    time.sleep(1)  # Longer than the writer waits before it prioritizes a discard.
    cluster.resume("node0")
    buffer = nbd.Buffer(BLOCK_SIZE)
    cookie = handle.aio_pread(buffer, 0)
    wait_until(lambda: has_completed(cookie), "the read completes",
               timeout_seconds=READ_TIMEOUT_SECONDS)
    assert buffer.to_bytearray() == content
    cluster.kill("gateway0")  # Its write cannot complete.
