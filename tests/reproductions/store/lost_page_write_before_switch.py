"""Before format version 3, two disks miss the same write of a checksum page.

Steps: release 0.3 runs a cluster at format version 2, without a controller to switch it.
Block 0 is written, and then blocks 1 to 255, each time followed by a compaction. The cluster stops,
the home page of that extent on node0 and node1 gets its content from between the two writes, and
this release starts.

Expected: no written block reads as zeros.
Actual: blocks 1 to 255 read as zeros, and node2 keeps them as doubtful.
With --control only node0 misses the write, and the audit of holes restores the blocks.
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
    with Cluster(journal="8M", store="512M", executable=WALBD_0_3, start=False) as cluster:
        cluster.edit("controller0", "initial_format_version = 3", "initial_format_version = 2")
        servers = cluster.nodes + ["gateway0"]
        assert cluster.start("etcd0") and cluster.start("controller0")
        cluster.stop("controller0")
        assert all(cluster.start(name) for name in servers)
        cluster.create("volume")
        cluster.create("filler")
        handle, filler_handle = cluster.connect("volume"), cluster.connect("filler")
        nodes = ["node0"] if IS_CONTROL else ["node0", "node1"]
        files = [open(cluster.path(node, "store0.img"), "r+b", buffering=0) for node in nodes]
        handle.pwrite(b"a" * BLOCK, 0)
        time.sleep(1)
        old_pages = [wait_for_home_page_write(file, filler_handle, bytes(BLOCK)) for file in files]
        handle.pwrite(b"b" * BLOCK * (BLOCK_COUNT - 1), BLOCK)
        for file, old_page in zip(files, old_pages):
            wait_for_home_page_write(file, filler_handle, old_page)
        for name in reversed(servers):
            cluster.stop(name)
        for file, old_page in zip(files, old_pages):
            with file:
                os.pwrite(file.fileno(), old_page, HOME_PAGE_OFFSET)
        cluster.executable = WALBD
        assert all(cluster.start(name) for name in ["controller0"] + servers)
        handle = cluster.connect("volume")
        zero_count = sum(count_zero_reads(handle) for _ in range(100))
        expect(zero_count == 0, f"no written block reads as zeros; {zero_count} reads did")
        if IS_CONTROL:
            expect(cluster.healthy() and cluster.identical("volume"), "the replicas are identical")


run_main(main)
