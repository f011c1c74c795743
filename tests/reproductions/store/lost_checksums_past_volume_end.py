"""Lost checksums past a volume's end are not repaired, and a resize exposes them.

Steps: a volume of 1 MiB uses the start of one extent. On each node in turn, damage one byte in a
sector of that extent's checksum page which covers only blocks past the end. Restart the node, and
wait for its scrub and for `volume verify`. Then resize the volume and read the new range.

Expected: it reads as zeros.
Actual: 127 blocks fail with EIO.
--control resizes the volume before the damage.
"""
import struct

from scenario import *

ROOT_POSITION_OFFSET = (256 << 10) + 32
# The header, the journal, and two checkpoint logs of 1/128 of the store precede the pages.
FIRST_PAGE_OFFSET = MIB + 4 * MIB + 2 * 16 * MIB
SECTOR_INDEX, SECTOR_BLOCK_COUNT = 4, 127


def has_compacted(cluster, node):
    with open(cluster.path(node, "store0.img"), "rb") as store:
        return struct.unpack("<Q", os.pread(store.fileno(), 8, ROOT_POSITION_OFFSET))[0] > 0


def resize_volume(cluster):
    cluster.cli("volume", "resize", "volume", "--size", "4M", check=True)


with Cluster(journal="4M", node="scrub_interval_seconds = 1") as cluster:
    cluster.create("volume", "1M")
    cluster.create("filler", "16M")
    handle = cluster.connect("volume")
    fill_volume(handle, 0, 256, "content")
    handle.shutdown()
    assert cluster.healthy()
    time.sleep(2)
    handle = cluster.connect("filler")
    while not all(has_compacted(cluster, node) for node in cluster.nodes):
        for offset in range(0, 16 * MIB, MIB):
            handle.pwrite(os.urandom(MIB), offset)
    handle.shutdown()
    if IS_CONTROL:
        resize_volume(cluster)
    for node in cluster.nodes:
        assert cluster.healthy()
        cluster.stop(node)
        with open(cluster.path(node, "store0.img"), "r+b") as store:
            os.pwrite(store.fileno(), b"!", FIRST_PAGE_OFFSET + SECTOR_INDEX * 512 + 100)
        assert cluster.start(node) and cluster.healthy()
        time.sleep(4)
        assert wait_for(lambda: cluster.identical("volume"), 30)
        note(f"log of {node}:\n" + cluster.log(node, 3))
    if not IS_CONTROL:
        resize_volume(cluster)
    assert read_label(cluster, "volume", 0, 20) == "content"
    handle = cluster.connect("volume")
    offset = SECTOR_INDEX * SECTOR_BLOCK_COUNT * BLOCK
    result = within(30, lambda: get_label(handle.pread(BLOCK, offset)))
    expect(result == "zeros", f"the new range reads as zeros: {result!r}")
finish("lost checksums past the end of a volume")
