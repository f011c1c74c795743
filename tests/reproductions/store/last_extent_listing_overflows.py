"""One damaged checksum sector hides the last blocks of a 16 TiB volume from block listings.

Steps: write the last 16 blocks of a 16 TiB volume. Damage one byte of their checksum page on the
first replica, restart its node, and wait for the repair. Drain the third replica's node. Read the
blocks and their status with each node stopped in turn.

Expected: every read returns the data, and BLOCK_STATUS reports data.
Actual: the new replica returns zeros, and it and the first replica report a hole.
--control uses a volume that is one extent smaller. --no-damage omits the damage.
"""
from scenario import *

EXTENT_BLOCK_COUNT, TAIL_BLOCK_COUNT = 1016, 16
VOLUME_SIZE = ((1 << 32) - IS_CONTROL * EXTENT_BLOCK_COUNT) * BLOCK
TAIL_OFFSET = VOLUME_SIZE - TAIL_BLOCK_COUNT * BLOCK
ROOT_POSITION_OFFSET = (256 << 10) + 32
# The header, the journal, and two checkpoint logs of 1/128 of the store precede the pages.
FIRST_PAGE_OFFSET = MIB + 4 * MIB + 2 * 256 * MIB
NODE_SETTINGS = "overcommit_ratio = 1000.0\nscrub_interval_seconds = 1"


def has_compacted(cluster, node):
    with open(cluster.path(node, "store0.img"), "rb") as store:
        return struct.unpack("<Q", os.pread(store.fileno(), 8, ROOT_POSITION_OFFSET))[0] > 0


def read_tail(cluster):
    """Returns the label of the block at TAIL_OFFSET, and its base:allocation flags."""
    handle, extents = nbd.NBD(), []
    handle.add_meta_context("base:allocation")
    handle.connect_uri(cluster.uri("volume"))
    time.sleep(0.5)
    label = get_label(handle.pread(BLOCK, TAIL_OFFSET))
    handle.block_status(BLOCK, TAIL_OFFSET, lambda *reply: extents.extend(reply[2]))
    handle.shutdown()
    return label, extents[1]


with Cluster(
    nodes=4, journal="4M", store="32G", node=NODE_SETTINGS, controller="rebalance = false"
) as cluster:
    cluster.create("volume", VOLUME_SIZE)
    members = get_member_nodes(cluster, "volume")
    handle = cluster.connect("volume")
    fill_volume(handle, TAIL_OFFSET // BLOCK, TAIL_BLOCK_COUNT, "content")
    while not has_compacted(cluster, members[0]):
        fill_volume(handle, 0, 4096, "filler")
    handle.shutdown()
    assert cluster.healthy()
    cluster.stop(members[0])
    if "--no-damage" not in sys.argv:
        with open(cluster.path(members[0], "store0.img"), "r+b") as store:
            os.pwrite(store.fileno(), b"!", FIRST_PAGE_OFFSET + 100)
    assert cluster.start(members[0]) and cluster.healthy()
    time.sleep(4)
    note("verify before the drain:", cluster.cli("volume", "verify", "volume").text)
    cluster.cli("node", "drain", members[2], "--wait", check=True)
    assert cluster.healthy()
    expect(cluster.identical("volume"), "the replicas are identical after the drain")
    for node in get_member_nodes(cluster, "volume"):
        cluster.stop(node)
        label, flags = read_tail(cluster)
        expect(label == "content", f"without {node}, the read returns the data: {label}")
        expect(flags == 0, f"without {node}, BLOCK_STATUS reports data: flags {flags}")
        assert cluster.start(node) and cluster.healthy()
finish("the last blocks of a 16 TiB volume")
