"""One damaged block stops a whole volume that has two of three nodes, and overwriting it does not
help.

Steps: kill node1, write until the journals wrap, and kill node2. Damage one newly written block on
node0. Start node1, which must resync. Read an undamaged block. Then overwrite the damaged block on
the open connection, which docs/guarantees.md gives as the remedy.

Expected: the read completes, or at least the overwrite ends the wait.
Actual: neither request completes. Both do after node2 has returned.
--control leaves out the damage.
"""
from scenario import *


def wait_for_completion(handle, cookie, timeout):
    end_time = time.monotonic() + timeout
    while time.monotonic() < end_time:
        if handle.aio_command_completed(cookie):
            return True
        handle.poll(100)
    return False


with Cluster(journal="4M") as cluster:
    cluster.create("volume")
    handle = cluster.connect("volume")
    handle.pwrite(make_block("intact"), 0)
    time.sleep(1)
    cluster.kill("node1")
    handle.pwrite(make_block("damaged"), BLOCK)
    fill_volume(handle, 256, 4096, "filler")
    time.sleep(1)
    cluster.kill("node2")
    if not IS_CONTROL:
        assert damage_copies(cluster, "node0", "damaged")
    cluster.start("node1")
    expect(
        wait_for_completion(handle, handle.aio_pread(nbd.Buffer(BLOCK), 0), 25),
        "a read of an undamaged block completes within 25 s",
    )
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block("other"))), 2 * BLOCK)
    expect(
        wait_for_completion(handle, cookie, 25), "a write of another block completes within 25 s"
    )
    cookie = handle.aio_pwrite(
        nbd.Buffer.from_bytearray(bytearray(make_block("overwritten"))), BLOCK
    )
    if not expect(
        wait_for_completion(handle, cookie, 30),
        "the overwrite of the damaged block completes within 30 s",
    ):
        cluster.show()
        cluster.start("node2")
        note(
            "the overwrite completes after node2 has returned:",
            wait_for_completion(handle, cookie, 30),
        )
finish("resync from a damaged source")
