"""With one unreadable disk and one lost disk, a volume accepts writes and is never repaired.

Steps: in a cluster of five nodes, one member's disk fails every read. Once its store reports that,
another member gets an empty disk. The third member is intact, and two nodes are spare.

Expected: the controller replaces both replicas, because the unreadable one still votes.
Actual: writes are acknowledged with one readable copy, and no repair starts.
--control leaves the first disk readable.
"""
from faulty_file_system import *
from scenario import *

with Cluster(
    nodes=5, journal="4M", controller="node_down_timeout_seconds = 30", start=False
) as cluster:
    mount_faulty_file_systems(cluster, cluster.nodes)
    cluster.up()
    cluster.create("volume")
    handle = cluster.connect("volume")
    fill_volume(handle, 0, 4096, "first")
    assert cluster.healthy()
    unreadable_node, lost_node, _ = get_member_nodes(cluster, "volume")
    if not IS_CONTROL:
        set_fault(cluster, unreadable_node, "fail-reads", True)
        cluster.cli("volume", "verify", "volume")
        assert wait_for(lambda: cluster.replicas("volume")[0]["state"] == "unreachable", 60)
    cluster.kill(lost_node)
    os.unlink(cluster.path(lost_node, "backing", "store0.img"))
    assert cluster.start(lost_node)

    def is_repaired():
        return cluster.status()["health"] == "ok"

    if not expect(wait_for(is_repaired, 55, 1), "the volume is healthy within 55 s"):
        cluster.show()
        note("bytes written:", within(10, lambda: handle.pwrite(make_block("second"), 0) or BLOCK))
        note("a read returns:", within(10, lambda: get_label(handle.pread(BLOCK, 0))))
        note("force-recover:", cluster.cli("volume", "force-recover", "volume", "--yes").text)
        note("seconds until the repair:", wait_for(is_repaired, 15))
finish("repair beside an unreadable disk")
