"""A store that is too damaged to open is never formatted while any two other stores are down.

The two stopped nodes have been drained. With --control, only one of them is stopped.
"""
import os

from harness import BLOCK, IS_CONTROL, expect, note, run_main, wait_for
from large_cluster import LargeCluster

HEADER_ROOT_OFFSETS = (256 << 10, 768 << 10)
TIMEOUT_SECONDS = 60


def main():
    with LargeCluster(nodes=5) as cluster:
        cluster.cli("node", "drain", "node3", "node4", "--wait", check=True)
        cluster.create("vm")
        handle = cluster.connect("vm")
        handle.pwrite(b"x" * BLOCK, 0)
        handle.shutdown()
        cluster.stop("node0", "node3", *([] if IS_CONTROL else ["node4"]))
        with open(cluster.path("node0", "store0.img"), "r+b") as store_file:
            for offset in HEADER_ROOT_OFFSETS:
                os.pwrite(store_file.fileno(), bytes(BLOCK), offset)
        cluster.start("node0", wait=False)

        def has_three_replicas():
            return cluster.get_status()["volumes"][0]["health"] == "ok"

        repair_seconds = wait_for(has_three_replicas, TIMEOUT_SECONDS, 1)
        note("node0's log:\n" + cluster.log("node0", 2))
        return not expect(
            repair_seconds, f"the volume has three replicas within {TIMEOUT_SECONDS} s"
        )


run_main(main)
