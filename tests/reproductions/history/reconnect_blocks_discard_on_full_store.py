"""A brief loss of the quorum makes a discard on a full store wait for good.

--control leaves out the restart of the two nodes. --overlap does too, and discards the whole
volume.
"""
from full_store import *

HAS_OVERLAP = "--overlap" in sys.argv

with create_overcommitted_cluster() as cluster:
    cluster.create("volume", "1G")
    handle = cluster.connect("volume")
    offset, write_cookie = fill_stores(handle)
    if not IS_CONTROL and not HAS_OVERLAP:
        cluster.stop("node0", "node1")
        cluster.start("node0", "node1")
    assert wait_for_reply(
        handle, handle.aio_pread(nbd.Buffer(BLOCK), 0), 30
    ), "the volume has no quorum"
    time.sleep(3)
    is_discarded = wait_for_reply(
        handle, handle.aio_trim(GIB if HAS_OVERLAP else 10 * EXTENT, 0), 40
    )
    expect(is_discarded, "the discard completes within 40 s")
    expect(
        is_discarded and wait_for_reply(handle, write_cookie, 20),
        "the waiting write then completes",
    )
    if failures:
        cluster.show()
        note("gateway:\n" + cluster.log("gateway0", 1))
finish(
    "the discard waits behind the write that needs its space"
    if failures
    else "the discard frees the full stores"
)
