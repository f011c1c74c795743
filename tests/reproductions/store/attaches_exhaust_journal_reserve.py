"""On full file systems, repeated attaches fill the journals. Reads then wait.

Steps: three nodes with journals of 8 MiB, each on its own full tmpfs. One volume's writes wait.
A client connects to another volume, reads a block and disconnects, 200 times (once with --control).
Then a third volume is deleted to free space.
Expected: every read returns, and the deletion completes.
Actual: an attach waits after about 17 connections. The deletion completes.
"""
from full_file_system import *


def read_first_block(cluster):
    handle = cluster.connect("idle")
    handle.pread(BLOCK, 0)
    handle.shutdown()
    return True


def main():
    with Cluster(journal="8M", start=False) as cluster:
        mount_store_file_systems(cluster, 300)
        cluster.up()
        for name in ["busy", "idle", "unused"]:
            cluster.create(name, "256M")
            handle = cluster.connect(name)
            write_range(handle, 40)
            handle.shutdown()
        assert cluster.healthy()
        time.sleep(2)
        for name in cluster.nodes:
            fill_file_system(cluster.path(name, "disk"))
        handle = cluster.connect("busy")
        assert within(10, lambda: write_range(handle, 200, 41)) is None, "the writes did not wait"
        for index in range(1 if IS_CONTROL else 200):
            result = within(15, lambda: read_first_block(cluster))
            if result is not True:
                break
            time.sleep(0.05)
        expect(result is True, f"connection {index + 1} reads block 0: {result}")
        result = cluster.cli("volume", "delete", "unused", "--yes", timeout=40)
        expect(result.returncode == 0, f"the deletion completes: {result.text}")
        note("free MiB:", get_free_mib(cluster))


run_main(main)
