"""One discard of a volume with a snapshot stops the writes of the other volumes in its shard.

The disks read 8 MiB/s. 128 MiB of a volume is 69% written, has a snapshot, and is discarded, while
a neighbor writes 2,000 blocks/s. With --control the same blocks are overwritten instead, which
makes the stores preserve the same bytes.
"""
import os
import time

from harness import BLOCK, IS_CONTROL, MIB, Cluster, note, run_main
from load_tools import (
    EXTENT_SIZE,
    Bench,
    ThrottledDisks,
    format_rates,
    select_volumes_of_one_shard,
    write_at_offsets,
)

TRIMMED_SIZE = 128 * MIB
WRITTEN_SIZE = 700 * BLOCK
MAX_STALL_MS = 3000


def write_part_of_each_extent(handle):
    offsets = range(0, TRIMMED_SIZE - EXTENT_SIZE, EXTENT_SIZE)
    write_at_offsets(handle, os.urandom(WRITTEN_SIZE), offsets, 4)


def main():
    with Cluster(
        start=False, journal="64M", store="1T", node='min_shard_journal_size = "8M"'
    ) as cluster:
        disks = ThrottledDisks(cluster, "1T")
        cluster.up()
        trimmed_name, neighbor_name = select_volumes_of_one_shard(cluster, 2, "2G")
        handle = cluster.connect(trimmed_name)
        write_part_of_each_extent(handle)
        cluster.cli("snapshot", "create", trimmed_name, "nightly", check=True)
        time.sleep(2)
        disks.set_limits(read_bps=8 * MIB)
        neighbor = Bench(
            cluster,
            "neighbor",
            f"--uri={cluster.uri(neighbor_name)}",
            "--overwrite",
            "--span",
            "4M",
            "--rate-limit",
            2000,
            "--depth",
            128,
            "--warmup",
            1,
            "--duration",
            20,
            "--threads",
            1,
            "--poll-us",
            0,
        )
        time.sleep(4)
        write_part_of_each_extent(handle) if IS_CONTROL else handle.trim(TRIMMED_SIZE, 0)
        result = neighbor.wait_for_result(120)
        disks.set_limits(read_bps=0)
        assert result["error"] is None, result["error"]
        note("thousands of writes/s in each 0.5 s:", format_rates(result))
        print(cluster.log("node0", 1))
        note(f"longest stall of the neighbor: {result['longest_stall_ms']:.0f} ms")
        return result["longest_stall_ms"] > MAX_STALL_MS


run_main(main)
