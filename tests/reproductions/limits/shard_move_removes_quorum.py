"""With one node dead, a busy shard moves a replica of a volume that is only read, which stops it.

Six volumes of 20 GiB share a shard with three busy writers. With --control their clients write,
and the balancer then detects the absent peer. With --no-fault all nodes run, and the moves
of two nodes overlap in some runs.
"""
import sys
import time

from harness import GIB, IS_CONTROL, Cluster, note, run_main
from load_tools import (
    Bench,
    allocate_extents,
    limit_node_cpu,
    count_replica_conditions,
    select_volumes_of_one_shard,
)

HAS_DEAD_NODE = "--no-fault" not in sys.argv
QUIET_COUNT, VOLUME_SIZE = 6 if HAS_DEAD_NODE else 4, 20 * GIB
BUSY_COUNT = 3
MAX_STALL_MS = 400


def main():
    with Cluster(
        "--gateways", BUSY_COUNT + 1, journal="512M", store="30T", tmpfs_size="12G"
    ) as cluster:
        names = select_volumes_of_one_shard(cluster, QUIET_COUNT + BUSY_COUNT, VOLUME_SIZE)
        quiet_names, busy_names = names[:QUIET_COUNT], names[QUIET_COUNT:]
        for name in quiet_names:
            allocate_extents(cluster, name, VOLUME_SIZE)
        note("filled", count_replica_conditions(cluster))
        common = [
            "--overwrite",
            "--span",
            "4M",
            "--warmup",
            1,
            "--duration",
            20 if HAS_DEAD_NODE else 40,
            "--poll-us",
            0,
            "--threads",
            1,
        ]
        quiet = Bench(
            cluster,
            "quiet",
            *(f"--uri={cluster.uri(name)}" for name in quiet_names),
            "--rate",
            200 * QUIET_COUNT,
            "--read-percent",
            0 if IS_CONTROL else 100,
            "--no-verify",
            *common,
        )
        time.sleep(1.5)
        limit_node_cpu(cluster)
        if HAS_DEAD_NODE:
            cluster.kill("node2")
        busy = [
            Bench(
                cluster,
                name,
                f"--uri={cluster.uri(name, f'gateway{index + 1}')}",
                "--depth",
                256,
                *common,
            )
            for index, name in enumerate(busy_names)
        ]
        results = [bench.wait_for_result(120) for bench in [quiet, *busy]]
        move_lines = [
            f"{node}: {line}"
            for node in cluster.nodes
            for line in open(cluster.path(node, "log")).read().splitlines()
            if "moved" in line
        ]
        print("\n".join(move_lines), sep="\n")
        assert all(result["error"] is None for result in results), "a load has failed"
        stall_ms = results[0]["longest_stall_ms"]
        note(
            f"longest stall of a quiet volume: {stall_ms:.0f} ms, with {len(move_lines)} batches of"
            " moves"
        )
        return move_lines and stall_ms > MAX_STALL_MS


run_main(main)
