"""A resync waits until its store has discarded every extent of another, deleted volume.

A volume of 1 TiB is deleted beside a client with small writes. node0 then misses writes and
discards of the volume `database`, and returns. node1 dies, so `database` needs node0's resync for
its quorum. With --control the large volume is not deleted.
"""
import os
import signal
import time

from harness import BLOCK, GIB, IS_CONTROL, MIB, Cluster, note, run_main, within
from load_tools import (
    Bench,
    allocate_extents,
    place_stores_on_loop_devices,
    select_volumes_of_one_shard,
)

LARGE_SIZE = 1024 * GIB
DISCARDED_OFFSETS = [GIB, 2 * GIB, 3 * GIB]
MAX_STALL_SECONDS = 10


def main():
    with Cluster(start=False, journal="512M", store="40T", tmpfs_size="8G") as cluster:
        place_stores_on_loop_devices(cluster, "40T")
        cluster.up()
        large_name, database_name, neighbor_name = select_volumes_of_one_shard(
            cluster, 3, LARGE_SIZE
        )
        allocate_extents(cluster, large_name, LARGE_SIZE)
        database, data = cluster.connect(database_name), os.urandom(32 * MIB)
        for offset in DISCARDED_OFFSETS:
            database.pwrite(data, offset)
        Bench(
            cluster,
            "neighbor",
            f"--uri={cluster.uri(neighbor_name)}",
            "--overwrite",
            "--span",
            "4M",
            "--rate",
            500,
            "--duration",
            300,
            "--timeout",
            300,
            "--threads",
            1,
            "--poll-us",
            0,
        )
        time.sleep(1)
        note("filled")
        if not IS_CONTROL:
            cluster.spawn(
                cluster.executable,
                "--config",
                cluster.path("walbd.toml"),
                "volume",
                "delete",
                large_name,
                "--yes",
                log=cluster.path("delete.log"),
            )
        time.sleep(2)
        cluster.signal(signal.SIGSTOP, "node0")
        for _ in range(4):  # These overwrite the shard's journal of 64 MiB, so node0 must resync.
            database.pwrite(data, 0)
        for offset in DISCARDED_OFFSETS:
            database.trim(len(data), offset)
        for _ in range(4):
            database.pwrite(data, 0)
        cluster.signal(signal.SIGCONT, "node0")
        time.sleep(3)
        note(
            "3 s after node0 resumed:",
            [replica["condition"] for replica in cluster.replicas(database_name)],
        )
        cluster.kill("node1")
        start_time = time.monotonic()
        is_written = within(30, lambda: database.pwrite(bytes(BLOCK), 0) or True)
        stall_seconds = time.monotonic() - start_time
        print(cluster.log("node0", 6))
        if not IS_CONTROL:
            print("volume delete:", open(cluster.path("delete.log")).read().strip())
        note(f"a write of {database_name} waited {stall_seconds:.1f} s, completed: {is_written}")
        return stall_seconds > MAX_STALL_SECONDS


run_main(main)
