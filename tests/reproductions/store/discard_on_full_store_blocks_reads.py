"""With all nodes up, a discard beside a full overcommitted store ends all reads of a volume.

Steps: the stores have 256 MiB, 320 MiB and 1 GiB. node0 misses writes, and its resync lacks space.
A client writes to new extents until a write waits for node1. node0 is paused for 2 s from that
write on. Meanwhile the client sends a discard (not with --control). Then it reads.
Expected: the read completes.
Actual: it waits, because the new epoch inherits the waiting write from node2.
"""
from scenario import *


def wait_for_command(handle, cookie, timeout):
    return wait_for(
        lambda: handle.poll(100) >= 0 and handle.aio_command_completed(cookie), timeout, 0
    )


def can_read_first_block(handle):
    return wait_for_command(handle, handle.aio_pread(nbd.Buffer(BLOCK), 0), 30)


with Cluster(journal="4M", store="1G", node="overcommit_ratio = 8.0", start=False) as cluster:
    for name, size in [("node0", "256M"), ("node1", "320M")]:
        cluster.edit(name, r"\nsize = .*", f'\nsize = "{size}"')
    cluster.up()
    cluster.create("volume", "512M")
    handle = cluster.connect("volume")
    cluster.stop("node0")
    for index in range(60):
        handle.pwrite(make_block("data"), index * 4 * MIB)
    for _ in range(1500):
        handle.pwrite(make_block("data"), 0)
    handle.shutdown()
    assert cluster.start("node0")
    handle = cluster.connect("volume")
    assert wait_for(lambda: "waits for free space" in cluster.log("node0"), 30)
    buffer = nbd.Buffer.from_bytearray(bytearray(make_block("data")))
    for index in range(60, 128):
        cluster.signal(signal.SIGSTOP, "node0")
        if not wait_for_command(handle, handle.aio_pwrite(buffer, index * 4 * MIB), 1):
            break
        cluster.signal(signal.SIGCONT, "node0")
        time.sleep(0.1)
    if not IS_CONTROL:
        handle.aio_trim(BLOCK, BLOCK)
    time.sleep(1)
    cluster.signal(signal.SIGCONT, "node0")
    if not expect(can_read_first_block(handle), "a read completes within 30 s"):
        note("the gateway's log:\n" + cluster.log("gateway0", 1))
finish("read after a discard on a full store")
