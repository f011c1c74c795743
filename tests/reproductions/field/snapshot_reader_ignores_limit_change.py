"""A change of a volume's rate limit never reaches an open reader of its snapshot.

With --control, the reader connects again after each change.
"""
import os
import time

from harness import IS_CONTROL, MIB, Cluster, expect, note, run_main

REQUEST_SIZE, VOLUME_SIZE = 64 << 10, 16 * MIB


def measure_rate(handle):
    """Returns MiB/s over 4 s."""
    start_time, read_bytes = time.monotonic(), 0
    while time.monotonic() - start_time < 4:
        read_bytes += len(handle.pread(REQUEST_SIZE, read_bytes % VOLUME_SIZE))
    return read_bytes / MIB / (time.monotonic() - start_time)


def main():
    with Cluster() as cluster:
        cluster.create("db0", VOLUME_SIZE)
        volume = cluster.connect("db0")
        volume.pwrite(os.urandom(VOLUME_SIZE), 0)

        def measure_after_change(snapshot_name, bandwidth):
            cluster.cli("snapshot", "create", "db0", snapshot_name, check=True)
            handle = cluster.connect(f"db0@snapshot:{snapshot_name}")
            initial_rate = measure_rate(handle)
            cluster.cli("volume", "set", "db0", "--bandwidth", bandwidth, check=True)
            time.sleep(8)
            if IS_CONTROL:
                handle.shutdown()
                handle = cluster.connect(f"db0@snapshot:{snapshot_name}")
            rate = measure_rate(handle)
            note(
                f"--bandwidth {bandwidth}: the snapshot's reader goes from {initial_rate:.1f} to "
                f"{rate:.1f} MiB/s, and the volume's has {measure_rate(volume):.1f}"
            )
            handle.shutdown()
            return initial_rate, rate

        _, rate_after_limit = measure_after_change("monday", "1M")
        limited_rate, rate_after_removal = measure_after_change("tuesday", "0")
        # It also holds if no limit applies to snapshots.
        is_limit_ignored = limited_rate < 3 < rate_after_limit
        return not expect(
            not is_limit_ignored and rate_after_removal > 3,
            (
                f"the reader has {rate_after_limit:.1f} MiB/s after a limit of 1 MiB/s is set, "
                f"and {rate_after_removal:.1f} MiB/s after it is removed"
            ),
        )


run_main(main)
