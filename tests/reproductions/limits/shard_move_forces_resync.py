"""Without any fault, a move between shards lasts longer than the peers' journals, so it resyncs.

Three busy volumes share a shard, and have 25 GiB of extents each. With --control they have only
the 64 MiB that the load writes.
"""
import time

from harness import GIB, IS_CONTROL, Cluster, note, run_main
from load_tools import (
    Bench,
    allocate_extents,
    limit_node_cpu,
    count_replica_conditions,
    select_volumes_of_one_shard,
)

VOLUME_COUNT, VOLUME_SIZE = 3, 25 * GIB


def main():
    with Cluster(
        "--gateways", VOLUME_COUNT, journal="512M", store="7T", tmpfs_size="6G"
    ) as cluster:
        names = select_volumes_of_one_shard(cluster, VOLUME_COUNT, VOLUME_SIZE)
        for name in [] if IS_CONTROL else names:
            allocate_extents(cluster, name, VOLUME_SIZE)
        limit_node_cpu(cluster)
        benches = [
            Bench(
                cluster,
                name,
                f"--uri={cluster.uri(name, f'gateway{index}')}",
                "--overwrite",
                "--span",
                "64M",
                "--depth",
                256,
                "--duration",
                30,
                "--threads",
                1,
                "--poll-us",
                0,
            )
            for index, name in enumerate(names)
        ]
        healths = []
        while any(bench.is_running() for bench in benches) and len(healths) < 100:
            time.sleep(1)
            healths.append(count_replica_conditions(cluster)[0])
        assert all(
            bench.wait_for_result(60)["error"] is None for bench in benches
        ), "a load has failed"
        lines = sorted(
            f"{line} ({node})"
            for node in cluster.nodes
            for line in open(cluster.path(node, "log")).read().splitlines()
            if "resync" in line or "moved" in line
        )
        print(*lines, sep="\n")
        resync_count = sum("cannot replay" in line for line in lines)
        note(
            f"{resync_count} resyncs without a fault; health was not ok in "
            f"{len(healths) - healths.count('ok')} of {len(healths)} samples"
        )
        return resync_count > 0


run_main(main)
