"""After the upgrade from release 0.3, no store is split while one node with two stores is down.

That node has no replica, and every volume is healthy. With --control, it keeps running.
"""
import re

from harness import IS_CONTROL, WALBD_0_3, expect, note, run_main, wait_for
from large_cluster import LargeCluster, upgrade_cluster

STORES_PER_NODE = 2
TIMEOUT_SECONDS = 75  # Three times the longest delay of a split in a cluster of four nodes.


def main():
    with LargeCluster(
        "--stores-per-node", STORES_PER_NODE, nodes=4, executable=WALBD_0_3
    ) as cluster:
        cluster.cli("node", "drain", "node3", "--wait", check=True)
        cluster.cli("volume", "create", "vm", "--size", "1G", "--count", 10, check=True)
        upgrade_cluster(cluster)
        if not IS_CONTROL:
            cluster.kill("node3")

        def count_split_stores():
            return sum(
                len(
                    set(
                        re.findall(
                            r"store (\w+) now has \d+ shards",
                            open(cluster.path(name, "log")).read(),
                        )
                    )
                )
                for name in cluster.nodes[:3]
            )

        wait_for(lambda: count_split_stores() == 3 * STORES_PER_NODE, TIMEOUT_SECONDS, 1)
        split_count = count_split_stores()
        note("health:", cluster.get_status()["health"])
        note("node0's log:\n" + cluster.log("node0", 3))
        return not expect(
            split_count == 3 * STORES_PER_NODE,
            f"{split_count} of {3 * STORES_PER_NODE} running stores have been split",
        )


run_main(main)
