"""A replica that has missed over 64 epochs starts a resync from a disk that fails every read.

Steps: stop one node, write until the journals wrap, and open the volume 70 times (once with
--control). A second node's disk then fails every read, and the third node stops. Start the first,
and force a recovery.
Expected: the lagging replica is the survivor, and a block that it has is readable.
Actual: it is resyncing, so `force-recover` cannot choose it.
"""
from faulty_file_system import mount_faulty_file_systems, set_fault
from scenario import *

with Cluster(
    nodes=5, journal="4M", store="512M", node="scrub_bytes_per_second = 0", start=False
) as cluster:
    mount_faulty_file_systems(cluster, cluster.nodes)
    cluster.up()
    cluster.create("volume")
    unreadable_node, lost_node, lagging_node = get_member_nodes(cluster, "volume")
    write_block(cluster, "volume", 0, "intact")
    assert cluster.healthy()
    cluster.stop(lagging_node)
    handle = cluster.connect("volume")
    handle.pwrite(make_block("uncached"), 60 * MIB)
    fill_volume(handle, 256, 4096, "filler")
    handle.shutdown()
    for _ in range(1 if IS_CONTROL else 70):
        assert read_label(cluster, "volume", 0, 20) == "intact"
        time.sleep(0.05)
    # After the restart, the checksum of "uncached" is not loaded, so no resync can defer it.
    cluster.stop(unreadable_node)
    assert cluster.start(unreadable_node)
    set_fault(cluster, unreadable_node, "fail-reads", True)
    handle = cluster.connect("volume")

    def is_fault_reported():
        for index in range(256, 4096, 64):
            handle.pread(BLOCK, index * BLOCK)
        return "fails every read" in cluster.cli("status").text

    assert wait_for(is_fault_reported, 90, 1)
    handle.shutdown()
    cluster.stop(lost_node)
    assert cluster.start(lagging_node)
    read_label(cluster, "volume", 0, 6)
    cluster.kill("gateway0")
    result = cluster.cli("volume", "force-recover", "volume", "--client-stopped", "--yes")
    if expect(result.returncode == 0, f"force-recover succeeds: {result.text}"):
        assert cluster.start("gateway0")
        expect(read_label(cluster, "volume", 0, 25) == "intact", "block 0 is readable")
finish("resync of an unproven log from an unreadable disk")
