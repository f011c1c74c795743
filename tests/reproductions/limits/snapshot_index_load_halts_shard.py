"""After a restart, a volume's first write loads its whole snapshot index and halts its shard.

A volume gets 2 GiB of writes after a snapshot. Discards follow them, to keep the store small. The
nodes restart, a neighbor writes, and the volume writes one block. The disks then read 1 MiB/s,
which stands in for a larger index. --control omits the restart.
"""
import os
import time

from harness import BLOCK, GIB, IS_CONTROL, MIB, Cluster, note, run_main
from load_tools import (
    Bench,
    ThrottledDisks,
    format_rates,
    select_volumes_of_one_shard,
    write_at_offsets,
)

CHANGED_SIZE, STEP_SIZE, WRITE_SIZE = 2 * GIB, 128 * MIB, 4 * MIB
MAX_STALL_MS = 2000


def main():
    with Cluster(
        start=False, journal="64M", store="1T", node='min_shard_journal_size = "8M"'
    ) as cluster:
        disks = ThrottledDisks(cluster, "1T")
        cluster.up()
        name, neighbor_name = select_volumes_of_one_shard(cluster, 2, CHANGED_SIZE)
        handle = cluster.connect(name)
        handle.pwrite(os.urandom(BLOCK), 0)
        cluster.cli("snapshot", "create", name, "first", check=True)
        for start in range(0, CHANGED_SIZE, STEP_SIZE):
            write_at_offsets(
                handle, os.urandom(WRITE_SIZE), range(start, start + STEP_SIZE, WRITE_SIZE), 1
            )
            handle.trim(STEP_SIZE, start)
        assert cluster.healthy(180), "the cluster is not healthy after the fill"
        time.sleep(2)
        if not IS_CONTROL:
            cluster.stop(*cluster.nodes)
            cluster.start(*cluster.nodes)
        neighbor = Bench(
            cluster,
            "neighbor",
            f"--uri={cluster.uri(neighbor_name)}",
            "--overwrite",
            "--span",
            "4M",
            "--depth",
            32,
            "--rate-limit",
            4000,
            "--warmup",
            2,
            "--duration",
            15,
            "--threads",
            1,
            "--poll-us",
            0,
        )
        time.sleep(4)
        disks.set_limits(read_bps=MIB)
        handle.pwrite(os.urandom(BLOCK), 0)
        result = neighbor.wait_for_result(120)
        disks.set_limits(read_bps=0)
        assert result["error"] is None, result["error"]
        note("thousands of writes/s in each 0.5 s:", format_rates(result))
        note(f"longest stall of the neighbor: {result['longest_stall_ms']:.0f} ms")
        return result["longest_stall_ms"] > MAX_STALL_MS


run_main(main)
