"""One hung node stalls a read of more than 64 KiB from a snapshot for 3 s.

With --control, the reads have 64 KiB.
"""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, MIB, Cluster, expect, note, run_main

READ_SIZE = (64 if IS_CONTROL else 128) << 10
SNAPSHOT_COUNT = 24  # Each reader prefers a random replica.


def measure_read(handle):
    start_time = time.monotonic()
    handle.pread(READ_SIZE, 0)
    return round(time.monotonic() - start_time, 2)


def main():
    with Cluster() as cluster:
        cluster.create("db0", "4M")
        volume = cluster.connect("db0")
        volume.pwrite(os.urandom(4 * MIB), 0)
        handles = []
        for index in range(SNAPSHOT_COUNT):
            cluster.cli("snapshot", "create", "db0", f"s{index}", check=True)
            handles.append(cluster.connect(f"db0@snapshot:s{index}"))
            measure_read(handles[-1])
        cluster.signal(signal.SIGSTOP, "node1")
        with ThreadPoolExecutor(SNAPSHOT_COUNT + 1) as pool:
            volume_seconds, *snapshot_seconds = pool.map(measure_read, [volume, *handles])
        note(
            f"the volume's read took {volume_seconds} s, and the snapshots'"
            f" {sorted(snapshot_seconds)}"
        )
        slow_count = sum(seconds > 2 for seconds in snapshot_seconds)
        return not expect(slow_count == 0, f"{slow_count} of {SNAPSHOT_COUNT} reads took over 2 s")


run_main(main)
