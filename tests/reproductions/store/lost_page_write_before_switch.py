"""Before format version 3, a checksum page that has missed a write turns written blocks into holes.

Steps: a cluster of release 0.1 gets the new nodes and gateway. Its controller delays the switch.
Block 0 is written, and then blocks 1 to 255, each time followed by a compaction. node0 stops, the
home page of that extent gets its content from between the two writes, and node0 starts again.

Expected: the three replicas are identical, after a repair if necessary.
Actual: node0 has holes in place of blocks 1 to 255, and serves them as zeros.
With --control the controller is upgraded too, and the writes follow the switch.
"""
from full_file_system import *

# The header, the journal and two checkpoint logs precede the home page of extent 0.
HOME_PAGE_OFFSET = (1 + 8 + 2 * 4) * MIB
BLOCK_COUNT = 256


def wait_for_home_page_write(store_file, filler_handle, old_page):
    """Adds checkpoints until a compaction has replaced `old_page` and has finished."""

    def write_filler_and_compare():
        filler_handle.pwrite(os.urandom(MIB), 0)
        return os.pread(store_file.fileno(), BLOCK, HOME_PAGE_OFFSET) != old_page

    assert wait_for(write_filler_and_compare, 120, 0.02), "the home page was not written"
    # A compaction starts after 64 checkpoints, and only when the previous one has finished.
    for _ in range(200):
        write_filler_and_compare()
        time.sleep(0.02)
    return os.pread(store_file.fileno(), BLOCK, HOME_PAGE_OFFSET)


def count_zero_reads(handle):
    buffers = [nbd.Buffer(BLOCK) for _ in range(BLOCK_COUNT)]
    for block, buffer in enumerate(buffers):
        handle.aio_pread(buffer, block * BLOCK)
    while handle.aio_in_flight() > 0:
        handle.poll(-1)
    return sum(buffer.is_zero() for buffer in buffers)


def main():
    with Cluster(journal="8M", store="512M", executable=WALBD_0_1) as cluster:
        cluster.executable = WALBD
        for name in cluster.nodes + ["gateway0"] + ["controller0"] * IS_CONTROL:
            cluster.stop(name)
            assert cluster.start(name)
        if IS_CONTROL:
            assert wait_for(lambda: cluster.status()["format"]["version"] == 3, 60)
            time.sleep(2)
        cluster.create("volume")
        cluster.create("filler")
        handle, filler_handle = cluster.connect("volume"), cluster.connect("filler")
        with open(cluster.path("node0", "store0.img"), "r+b", buffering=0) as store_file:
            handle.pwrite(b"a" * BLOCK, 0)
            time.sleep(1)
            old_page = wait_for_home_page_write(store_file, filler_handle, bytes(BLOCK))
            handle.pwrite(b"b" * BLOCK * (BLOCK_COUNT - 1), BLOCK)
            wait_for_home_page_write(store_file, filler_handle, old_page)
            cluster.stop("node0")
            os.pwrite(store_file.fileno(), old_page, HOME_PAGE_OFFSET)
        assert cluster.start("node0") and cluster.healthy()
        zero_count = sum(count_zero_reads(handle) for _ in range(100))
        expect(zero_count == 0, f"no written block reads as zeros; {zero_count} reads did")
        expect(cluster.identical("volume"), "the replicas are identical")


run_main(main)
