"""While a write waits for space, opening a second connection stops the first one's reads.

Steps:
1. Fill the file system of all three stores, and send a write, which waits.
2. Read on the same connection. That works, as promised.
3. Run `nbdinfo --size` on NAME@live, which connects and exits.
4. Read on the first connection again.

Expected: the read completes. Actual: it waits until the write completes.

--control leaves out step 3.
"""
import os
import sys
import time
from harness import BLOCK, MIB, Cluster, nbd, note, run, run_main


def wait_for_reply(handle, cookie, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if handle.aio_command_completed(cookie):
            return True
        handle.poll(100)
    return False


def main():
    with Cluster(start=False) as cluster:
        store_directory = os.path.join(cluster.root, "stores")
        cluster.mount_tmpfs(store_directory, "400M")
        for node in cluster.nodes:
            cluster.edit(node, r'path = "[^"]*"', f'path = "{store_directory}/{node}.img"')
        cluster.up()
        cluster.create("v", "1G")
        handle = cluster.connect("v")
        handle.pwrite(b"a" * BLOCK, 0)
        run("dd", "if=/dev/zero", f"of={store_directory}/filler", "bs=1M")
        payload = nbd.Buffer.from_bytearray(bytearray(b"b" * MIB))
        assert not all(
            wait_for_reply(handle, handle.aio_pwrite(payload, index * MIB), 4)
            for index in range(1, 1000)
        )
        assert wait_for_reply(handle, handle.aio_pread(nbd.Buffer(BLOCK), 0), 5)
        note("a write waits, and a read has completed beside it")
        if "--control" not in sys.argv:
            run("nbdinfo", "--size", cluster.uri("v@live"), check=True)
        has_completed = wait_for_reply(handle, handle.aio_pread(nbd.Buffer(BLOCK), 0), 15)
        note("the next read has completed within 15 s:", has_completed)
        return not has_completed


run_main(main)
