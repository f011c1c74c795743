"""A node restart during a deletion keeps the deleted volume's space in the store file for good.

Steps: a volume gets one block in each of 20,000 extents (78 MiB). `volume delete` runs. Once
node0's store file has begun to shrink, node0 is stopped cleanly with SIGTERM and started again.

Expected: all three store files shrink to their earlier size.
Actual: node0's file keeps most of the space, and the deleted data, while `status` shows 0 B
allocated.
With --control node0 is not restarted.
"""
from full_file_system import *

EXTENT_SIZE, EXTENT_COUNT = 1016 * BLOCK, 20_000


def main():
    with Cluster(store="128G") as cluster:

        def get_file_sizes_mib():
            return [
                os.stat(cluster.path(name, "store0.img")).st_blocks * 512 // MIB
                for name in cluster.nodes
            ]

        cluster.create("volume", "80G")
        handle = cluster.connect("volume")
        for index in range(EXTENT_COUNT):
            handle.pwrite(b"a" * BLOCK, index * EXTENT_SIZE)
        handle.shutdown()
        time.sleep(3)
        initial_sizes = get_file_sizes_mib()
        deletion = cluster.spawn(
            WALBD, "--config", cluster.path("walbd.toml"), "volume", "delete", "volume", "--yes"
        )
        assert wait_for(
            lambda: get_file_sizes_mib()[0] < initial_sizes[0] - 2, 20, 0.001
        ), "no space was returned"
        if not IS_CONTROL:
            cluster.signal(signal.SIGTERM, "node0")
            assert wait_for(lambda: not cluster.alive("node0"), 30) and cluster.start("node0")
        deletion.wait()
        time.sleep(30)
        sizes = get_file_sizes_mib()
        if not expect(
            sizes[0] <= sizes[1] + 8,
            f"node0 returns the space too; MiB before {initial_sizes}, after {sizes}",
        ):
            cluster.show()


run_main(main)
