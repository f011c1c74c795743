"""After a restart of the nodes, a discard that needs no copy waits forever on a full store.

The discarded blocks were holes in the snapshot. The control restarts no node.
"""
from snapshot_helpers import *

EXTENT_BLOCKS = 1016


def main():
    with Cluster(journal="16M", store="400M", node="overcommit_ratio = 8") as cluster:
        cluster.create("db", "600M")
        handle = cluster.connect("db")
        write_blocks(handle, "old", 0, 4 * EXTENT_BLOCKS)
        run_cli(cluster, "snapshot", "create", "db", "backup", check=True)
        write_blocks(handle, "new", 40 * EXTENT_BLOCKS, 20 * EXTENT_BLOCKS)
        fill_overcommitted_stores(cluster)
        for node in [] if IS_CONTROL else cluster.nodes:
            cluster.stop(node)
            cluster.start(node)
        time.sleep(2)
        outcome = within(
            30, lambda: handle.trim(20 * EXTENT_BLOCKS * BLOCK, 40 * EXTENT_BLOCKS * BLOCK) or True
        )
        note(cluster.log("node0", 1))
        return not expect(
            outcome is True, "a discard of 80 MiB that no snapshot needs completes within 30 s"
        )


run_main(main)
