"""After a client has exited with a write that waits for space, the next client can neither read nor
discard.

--control keeps the first connection open. With --damage, the first client leaves a read that waits
for a node instead.
"""
from full_store import *

with create_overcommitted_cluster() as cluster:
    cluster.create("volume", "1G")
    first_client = cluster.connect("volume")
    if "--damage" in sys.argv:
        first_client.pwrite(make_block("damaged"), 0)
        fill_volume(first_client, 1024, 8192, "other")  # The journals drop the first block.
        assert cluster.healthy()
        cluster.stop("node2")
        assert all(damage_copies(cluster, node, "damaged", 50) for node in ("node0", "node1"))
        assert not wait_for_reply(first_client, first_client.aio_pread(nbd.Buffer(BLOCK), 0), 3)
    else:
        fill_stores(first_client)
    if not IS_CONTROL:
        del first_client  # Closes the socket, as the exit of the client does.
        time.sleep(1)
    handle = cluster.connect("volume")
    read_cookie, discard_cookie = handle.aio_pread(nbd.Buffer(BLOCK), 20 * EXTENT), handle.aio_trim(
        10 * EXTENT, 0
    )
    expect(
        wait_for_reply(handle, discard_cookie, 75),
        "the second client's discard of the first 10 extents completes within 75 s",
    )
    expect(wait_for_reply(handle, read_cookie, 1), "its read of another block completes")
    if failures:
        cluster.show()
        note("gateway:\n" + cluster.log("gateway0", 2))
finish(
    "the second client's requests wait behind the closed connection"
    if failures
    else "the second client is served"
)
