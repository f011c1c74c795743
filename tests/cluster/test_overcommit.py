"""Overcommitted stores that have no free extent."""

import os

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
