"""On a full overcommitted store, the deletion of a snapshot stops after a part of its space.

A waiting write takes the extents that the merge needs for its next step. In the control the
stores are not full.
"""
from snapshot_helpers import *

EXTENT_BLOCKS, EXTENT_COUNT, RUN_BLOCKS = 1016, 30, 80
VOLUME_BLOCKS = EXTENT_COUNT * EXTENT_BLOCKS


def main():
    with Cluster(journal="16M", store="500M", node="overcommit_ratio = 8") as cluster:
        cluster.create("db", VOLUME_BLOCKS * BLOCK)
        handle = cluster.connect("db")
        write_blocks(handle, "v0", 0, VOLUME_BLOCKS)
        run_cli(cluster, "snapshot", "create", "db", "monday", check=True)
        for first_block in range(0, VOLUME_BLOCKS, EXTENT_BLOCKS // 4):
            write_blocks(handle, "v1", first_block, RUN_BLOCKS)
        run_cli(cluster, "snapshot", "create", "db", "tuesday", check=True)
        write_blocks(handle, "v2", 0, VOLUME_BLOCKS)
        handle.shutdown()
        time.sleep(2)
        if not IS_CONTROL:
            fill_overcommitted_stores(cluster)

        def count_snapshot_extents():
            return get_volume_status(cluster, "db")["snapshot_allocated_bytes"] // (
                EXTENT_BLOCKS * BLOCK
            )

        first_count = count_snapshot_extents()
        run_cli(cluster, "snapshot", "delete", "db", "tuesday", "--yes", check=True)
        # `monday` needs each block once, and one extent for its index.
        has_merged = wait_for(lambda: count_snapshot_extents() <= EXTENT_COUNT + 1, 40, 1)
        return not expect(
            has_merged,
            (
                f"the snapshots shrink from {first_count} to {EXTENT_COUNT + 1} extents "
                f"within 40 s: {count_snapshot_extents()}"
            ),
        )


run_main(main)
