"""After a crash during a compaction, one lost write of a home page makes blocks read as zeros.

Steps: node0's disk delays the write of a delta page, after the home page of extent 0 was written.
A client writes 200 blocks of that extent. node0 is killed (not with --control), and its disk drops
the next write of that home page. After two more compactions, node0 restarts and node1 stops.
Expected: the blocks return their data.
Actual: node0 returns zeros for them, and reports no damage.
"""
from faulty_file_system import *

FIRST_BLOCK, BLOCK_COUNT = 300, 200
EXPECTED_BLOCK = b"d" * BLOCK


def main():
    with Cluster(journal="8M", store="512M", start=False) as cluster:
        mount_faulty_file_systems(cluster, ["node0"])
        cluster.up()
        cluster.create("volume", "16M")
        image = os.open(cluster.path("node0", "backing", "store0.img"), os.O_RDONLY)
        journal_size, log_size, extent_count = struct.unpack("<QQI", os.pread(image, 20, 49))
        home_offset = MIB + journal_size + 2 * log_size
        delta_offset = home_offset + extent_count * BLOCK
        handle = cluster.connect("volume")

        def write_until_page_changes(offset):
            old_page = os.pread(image, BLOCK, offset)

            def write_and_compare():
                handle.pwrite(os.urandom(256 * 1024), 8 * MIB)
                return os.pread(image, BLOCK, offset) != old_page

            assert wait_for(write_and_compare, 60, 0.03), f"no write at offset {offset}"

        handle.pwrite(b"a" * BLOCK, 0)
        set_fault(cluster, "node0", f"hang-write-{delta_offset}", True)
        write_until_page_changes(home_offset)
        handle.pwrite(EXPECTED_BLOCK * BLOCK_COUNT, FIRST_BLOCK * BLOCK)
        time.sleep(2)
        set_fault(cluster, "node0", f"drop-write-{home_offset}", True)
        if not IS_CONTROL:
            # The crash discards the delta page's write, which was never acknowledged.
            cluster.signal(signal.SIGKILL, "node0")
            set_fault(cluster, "node0", f"drop-write-{delta_offset}", True)
        set_fault(cluster, "node0", f"hang-write-{delta_offset}", False)
        if not IS_CONTROL:
            cluster.kill("node0")
            set_fault(cluster, "node0", f"drop-write-{delta_offset}", False)
            assert cluster.start("node0")
        for _ in range(2):
            write_until_page_changes(delta_offset)
        set_fault(cluster, "node0", f"drop-write-{home_offset}", False)
        handle.shutdown()
        time.sleep(1)
        cluster.stop("node0")
        assert cluster.start("node0") and cluster.healthy()
        cluster.stop("node1")
        handle = cluster.connect("volume")
        handle.pread(BLOCK, 0)
        # A pause of node2 makes the gateway send the read to node0.
        cluster.signal(signal.SIGSTOP, "node2")
        threading.Timer(1, cluster.signal, [signal.SIGCONT, "node2"]).start()
        data = handle.pread(BLOCK_COUNT * BLOCK, FIRST_BLOCK * BLOCK)
        expect(
            data == EXPECTED_BLOCK * BLOCK_COUNT,
            f"the read returns the data; {data.count(0) // BLOCK} blocks are zeros",
        )
        handle.shutdown()
        assert cluster.start("node1") and cluster.healthy()
        expect(cluster.identical("volume"), "the replicas are identical")


run_main(main)
