"""The scrub and `volume verify` miss damage in a checksum page that a running node has cached.

One byte of a volume's checksum page is damaged on each node in turn, with several scrub passes and
a `volume verify` after each. Nothing is repaired, so after a restart its blocks fail with EIO.
`--control` restarts each node after its damage, which makes it read the page.
"""
from scenario import *

# The header, the journal, and two checkpoint logs of 1/128 of the store precede the pages.
FIRST_PAGE_OFFSET = (1 + 4 + 2 * 16) * MIB


def read_first_page(cluster, node):
    with open(cluster.path(node, "store0.img"), "rb") as file:
        return os.pread(file.fileno(), BLOCK, FIRST_PAGE_OFFSET)


def force_compaction(cluster):
    """Writes another volume until the checkpoint logs no longer hold the first volume's updates."""
    handle = cluster.connect("filler")
    for _ in range(24):
        fill_volume(handle, 0, 4096, "filler")
    handle.shutdown()


def main():
    with Cluster(journal="4M", store="2G", node="scrub_interval_seconds = 1") as cluster:
        cluster.create("volume0", "1M")
        cluster.create("filler", "16M")
        write_block(cluster, "volume0", 0, "data")
        assert cluster.healthy(), "the volume is not healthy before the fault"
        force_compaction(cluster)
        for node in cluster.nodes:
            page = read_first_page(cluster, node)
            assert any(page[:4]) and not any(page[4:508]), f"{node} has no page of volume0"
            with open(cluster.path(node, "store0.img"), "r+b") as file:
                os.pwrite(file.fileno(), b"!", FIRST_PAGE_OFFSET + 100)
            if IS_CONTROL:
                cluster.stop(node)
                cluster.start(node)
            time.sleep(5)
            assert cluster.healthy() and cluster.identical("volume0"), "verify reports a problem"
        cluster.stop(*cluster.nodes)
        cluster.start(*cluster.nodes)
        handle = within(30, lambda: cluster.connect("volume0"))
        assert isinstance(handle, nbd.NBD), f"the attach returned {handle}"
        result = within(20, lambda: get_label(handle.pread(BLOCK, 0)))
        note(f"read returned {result}")
        return result != "data"


run_main(main)
