"""A resync under writes never ends, because it preserves blocks that the snapshot already has.

No store is overcommitted. The control has a store with 100 MiB more unreserved space.
"""
from snapshot_helpers import *

VOLUME_BLOCKS = 40 * 1016
NO_SPACE_EXIT_CODE = 9


def main():
    with Cluster(
        journal="16M", store="500M" if IS_CONTROL else "400M", node='resync_bytes_per_second = "8M"'
    ) as cluster:
        cluster.create("db", VOLUME_BLOCKS * BLOCK)
        fill_volume(cluster, "db", "v0", VOLUME_BLOCKS)
        if (
            run_cli(cluster, "snapshot", "create", "db", "backup", "--json").returncode
            == NO_SPACE_EXIT_CODE
        ):
            return False
        fill_volume(cluster, "db", "v1", VOLUME_BLOCKS)
        assert wait_for(lambda: has_three_current_replicas(cluster, "db"), 60)
        cluster.stop("node2")
        fill_volume(cluster, "db", "v2", VOLUME_BLOCKS // 2)
        cluster.start("node2")
        handle = cluster.connect("db")
        if not wait_for(lambda: get_replica_states(cluster, "db")["node2"] == "resyncing", 20, 0.1):
            return note("`status` did not show the resync within 20 s")
        # 12 MiB exceed the unreserved space, and fit in the journals of the peers.
        for first_block in range(0, 3072, 256):
            write_blocks(handle, "v3", first_block, 256)
            time.sleep(0.05)
        has_caught_up = wait_for(lambda: has_three_current_replicas(cluster, "db"), 60, 1)
        cluster.show()
        note(cluster.log("node2", 2))
        expect(has_caught_up, "the resync of 80 MiB at 8 MiB/s ends within 60 s")
        cluster.stop("node0")
        outcome = within(20, lambda: write_blocks(handle, "v4", 0, 1) or True)
        expect(outcome is True, "a write completes within 20 s while only node0 is down")
        return bool(failures)


run_main(main)
