"""An overwrite of a volume with a snapshot hangs on a store that is fully reserved.

No store is overcommitted. The control has a store with two more extents.
"""
from snapshot_helpers import *

VOLUME_BLOCKS = 12 * 1016


def main():
    with Cluster(journal="8M", store="160M" if IS_CONTROL else "152M") as cluster:
        cluster.create("db", VOLUME_BLOCKS * BLOCK)
        fill_volume(cluster, "db", "v0", VOLUME_BLOCKS)
        if run_cli(cluster, "snapshot", "create", "db", "backup").returncode != 0:
            assert "cannot reserve" in cluster.cli("snapshot", "create", "db", "backup").text
            return False
        outcome = within(30, lambda: fill_volume(cluster, "db", "v1", VOLUME_BLOCKS) or True)
        cluster.show()
        if outcome is None:
            print("BUG: an overwrite of 48 MiB within the reservation has not ended after 30 s")
        return outcome is None


run_main(main)
