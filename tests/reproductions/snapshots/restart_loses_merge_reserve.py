"""After a restart of the nodes, `snapshot delete` frees nothing on a full overcommitted store.

The older snapshot needs half of the deleted one's blocks. The control restarts no node.
"""
from snapshot_helpers import *

VOLUME_BLOCKS, RUN_BLOCKS = 20 * 1016, 127


def main():
    with Cluster(journal="16M", store="400M", node="overcommit_ratio = 8") as cluster:
        cluster.create("db", VOLUME_BLOCKS * BLOCK)
        handle = cluster.connect("db")
        write_blocks(handle, "v0", 0, VOLUME_BLOCKS)
        run_cli(cluster, "snapshot", "create", "db", "monday", check=True)
        for first_block in range(0, VOLUME_BLOCKS, 2 * RUN_BLOCKS):
            write_blocks(handle, "v1", first_block, RUN_BLOCKS)
        run_cli(cluster, "snapshot", "create", "db", "tuesday", check=True)
        write_blocks(handle, "v2", 0, VOLUME_BLOCKS)
        handle.shutdown()
        time.sleep(2)
        fill_overcommitted_stores(cluster)
        for node in [] if IS_CONTROL else cluster.nodes:
            cluster.stop(node)
            cluster.start(node)
            time.sleep(2)

        def get_snapshot_mib():
            return get_volume_status(cluster, "db")["snapshot_allocated_bytes"] // MIB

        first_mib = get_snapshot_mib()
        run_cli(cluster, "snapshot", "delete", "db", "tuesday", "--yes", check=True)
        has_freed = wait_for(lambda: get_snapshot_mib() < first_mib, 40, 1)
        note(cluster.log("node0", 1))
        return not expect(
            has_freed,
            f"the snapshots shrink from {first_mib} MiB within 40 s: {get_snapshot_mib()} MiB",
        )


run_main(main)
