"""V12: the start of a migration's destination does not disconnect the running source."""

import re
import threading

import nbd
import pytest

from harness.cluster import BLOCK_SIZE

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]

QUEUE_DEPTH = 16
SECTOR_SIZE = 512


def write_blocks_and_sectors(handle, stop_event, errors):
    """Follows each write of a block with a write of its first sector."""
    buffers = [nbd.Buffer.from_bytearray(bytearray(b"a" * size))
               for size in (BLOCK_SIZE, SECTOR_SIZE)]
    cookies, block = [], 0
    try:
        while not stop_event.is_set():
            while len(cookies) < QUEUE_DEPTH:
                cookies += [handle.aio_pwrite(data, block * BLOCK_SIZE) for data in buffers]
                block = (block + 1) % 128
            handle.poll(100)
            while cookies and handle.aio_command_completed(cookies[0]):
                del cookies[0]
    except nbd.Error as error:
        errors.append(error)


def test_source_stays_connected_when_a_destination_starts(cluster, hosts):
    path, export_name = hosts.get_nbd_export()
    source = nbd.NBD()  # The id in `export_name` makes it a VM.
    source.set_export_name(export_name)
    source.connect_unix(path)
    stop_event, errors = threading.Event(), []
    thread = threading.Thread(target=write_blocks_and_sectors, args=(source, stop_event, errors))
    thread.start()
    try:
        hosts.run_volume("handover", "start", "--to", "gateway1")
        for attempt in range(1, 11):
            destination, _ = hosts.start_destination("gateway1")
            cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "it is recorded")
            destination.kill()
            cluster.wait_until(lambda: not hosts.volume.get_info()["destination"], "it is removed")
            assert not errors, (attempt, re.findall("ending the session.*",
                                                    cluster.read_log("gateway0")))
    finally:
        stop_event.set()
        thread.join()
