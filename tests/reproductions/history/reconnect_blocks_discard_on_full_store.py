"""On a full store, a discard waits for good behind a waiting write that it overlaps.

With --control, the discard overlaps no such write, and follows a brief loss of the quorum.
"""
from full_store import *

with create_overcommitted_cluster() as cluster:
    cluster.create("volume", "1G")
    handle = cluster.connect("volume")
    offset, write_cookie = fill_stores(handle)
    if IS_CONTROL:
        cluster.stop("node0", "node1")
        cluster.start("node0", "node1")
    read_cookie = handle.aio_pread(nbd.Buffer(BLOCK), 0)
    assert wait_for_reply(handle, read_cookie, 60), "the volume has no quorum"
    time.sleep(3)
    is_discarded = wait_for_reply(
        handle, handle.aio_trim(10 * EXTENT if IS_CONTROL else GIB, 0), 40
    )
    expect(is_discarded, "the discard completes within 40 s")
    expect(is_discarded and wait_for_reply(handle, write_cookie, 20), "the waiting write completes")
finish("the discard waits behind the write" if failures else "the discard frees the full stores")
