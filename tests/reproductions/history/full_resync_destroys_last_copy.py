"""A resync without a record of changes replaces the last intact copy of a block with damage.

Steps: write one block to all three replicas, and stop node2 cleanly. Discard every second block of
another range, which overflows the record of changes. Damage the block on node0 and node1. Start
node2, whose copy is intact and current.

Expected: a read returns the block, from node2.
Actual: node2 stores the block as damaged. Reads fail with EIO for good.
--control discards the range with one request.
--unproven also opens the volume 70 times, so that the log of node2 is unproven.
--short-session discards nothing, and disconnects right after the first write. It depends on timing.
"""
from fault_injection import *

IS_SHORT_SESSION = "--short-session" in sys.argv


def main():
    with Cluster(journal_size="4M", store_size="1G") as cluster:
        cluster.create_volume("volume", "512M")
        handle = cluster.connect_nbd("volume")
        handle.pwrite(make_block("acknowledged"), 0)
        for _ in range(0 if IS_SHORT_SESSION else 8):  # The writer releases the first write.
            fill_blocks(handle, 256, 1024, "filler")
            time.sleep(0.5)
        handle.shutdown()
        time.sleep(2)
        assert cluster.wait_until_healthy()
        cluster.stop_processes("node2")
        handle = cluster.connect_nbd("volume")
        if IS_CONTROL:
            handle.trim(448 * MIB, 64 * MIB)
        elif not IS_SHORT_SESSION:
            discard_scattered_blocks(handle, 64 * MIB, 512 * MIB)
        fill_blocks(handle, 256, 4096, "filler")
        handle.shutdown()
        for _ in range(70 if "--unproven" in sys.argv else 0):
            assert read_label(cluster, "volume", 1, 20) == "zeros"
            time.sleep(0.05)
        cluster.stop_processes("node0", "node1")
        assert all(damage_block(cluster, node, "acknowledged") for node in ("node0", "node1"))
        assert count_intact_copies(cluster, "acknowledged")["node2"]
        cluster.start_processes(*cluster.nodes)
        assert read_label(cluster, "volume", 1, 30) == "zeros"
        assert wait_until(lambda: "finished its resync" in cluster.read_log("node2", 100), 60)
        label = read_label(cluster, "volume", 0, 10)
        log_message("log of node2:\n" + cluster.read_log("node2", 5))
        if label != "acknowledged":
            cluster.run_logged("volume", "verify", "volume")
            return [f"a read of block 0 returns {label!r}, although node2 had it intact"]


run_main(main)
