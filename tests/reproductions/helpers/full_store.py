"""Helpers for scenarios in which an overcommitted store has no free extent."""
from scenario import *

EXTENT = 1016 * BLOCK


def create_overcommitted_cluster(*options, **settings):
    return Cluster(
        *options,
        journal="16M",
        store="256M",
        node='overcommit_ratio = 100.0\nmin_shard_journal_size = "4M"',
        **settings,
    )


def wait_for_reply(handle, cookie, timeout):
    """Returns whether the request has completed within `timeout` seconds."""
    return bool(
        wait_for(lambda: handle.poll(20) < 0 or handle.aio_command_completed(cookie), timeout, 0)
    )


def submit_write(handle, offset, label="data"):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block(label))), offset)


def fill_stores(handle):
    """Writes to each extent until a write waits for space. Returns its offset and cookie."""
    for offset in range(0, handle.get_size(), EXTENT):
        cookie = submit_write(handle, offset)
        if not wait_for_reply(handle, cookie, 3):
            note(f"the write to extent {offset // EXTENT} waits for space")
            assert offset > 10 * EXTENT
            return offset, cookie
    raise RuntimeError("the stores did not become full")
