"""With one node down and one file system full, a gateway restart ends all reads of a volume.

Steps: three nodes, each store file on its own tmpfs. Unrelated data fills node1's file system, and
a client writes more than its journal takes. node0 is stopped; reads still work. The gateway is
restarted, and a new client reads the first block.

Expected ("reads work on a full file system"): the read returns the block, as before the restart.
Actual: it gets no data until space is freed, although two replicas are up and hold the block.
With --control the gateway is not restarted.
"""
from full_file_system import *


def read_first_block(cluster, timeout):
    deadline, result = time.monotonic() + timeout, None
    while time.monotonic() < deadline and not isinstance(result, (bytes, bytearray)):
        result = within(
            deadline - time.monotonic(), lambda: cluster.connect("volume").pread(BLOCK, 0)
        )
        if isinstance(result, Exception):
            note(result)
            time.sleep(1)
    return result


def main():
    with Cluster(journal="4M", start=False) as cluster:
        mount_store_file_systems(cluster, 200)
        cluster.up()
        cluster.create("volume", "256M")
        handle = cluster.connect("volume")
        handle.pwrite(b"a" * BLOCK, 0)
        time.sleep(1)
        fill_file_system(cluster.path("node1", "disk"))
        write_range(handle, 16, first_mib=1)
        cluster.stop("node0")
        assert (
            read_first_block(cluster, 10) == b"a" * BLOCK
        ), "reads did not work before the restart"
        if not IS_CONTROL:
            cluster.kill("gateway0")
            cluster.start("gateway0")
        if not expect(
            read_first_block(cluster, 60) == b"a" * BLOCK, "a new client reads block 0 within 60 s"
        ):
            note("the gateway's log:\n" + cluster.log("gateway0", 5))
            cluster.show()
            for name in cluster.nodes[1:2]:
                os.remove(cluster.path(name, "disk", "other-data"))
            note("readable after space was freed:", read_first_block(cluster, 30) == b"a" * BLOCK)


run_main(main)
