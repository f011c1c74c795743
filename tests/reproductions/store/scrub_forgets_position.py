"""A scrub starts again at each restart, so the end of a replica may never be checked.

Steps: damage the last block of node0's 16 MiB replica, and scrub at 1 MiB/s. Restart node0 every
8 s (not with --control) for 40 s.
Expected: the scrub reaches the block, which is repaired.
Actual: the block stays damaged.
"""
from fault_injection import *


def test_scrub_across_restarts():
    with Cluster(journal_size="4M") as cluster:
        cluster.create_volume("volume", "16M")
        cluster.write_volume("volume", make_block("last"), 16 * MIB - BLOCK_SIZE)
        cluster.write_volume("volume", make_block("data") * 4095)
        cluster.stop_processes("node0")
        assert damage_block(cluster, "node0", "last") == 1
        cluster.add_settings(
            "node0", "node", 'scrub_bytes_per_second = "1M"\nscrub_interval_seconds = 1'
        )
        for uptime_seconds in [40] if IS_CONTROL else 5 * [8]:
            cluster.start_processes("node0")
            time.sleep(uptime_seconds)
            cluster.stop_processes("node0")
        return (
            [] if count_intact_copies(cluster, "last")["node0"] else ["the block is still damaged"]
        )


run_main(test_scrub_across_restarts)
