"""A client that reconnects for each request exceeds the bandwidth limit about 100 times.

Steps: create a volume with --bandwidth 1M (a burst of 0.1 MiB). Run qemu-io four times, 0.1 s
apart, each time with one write of 32 MiB.

Expected: the fourth write starts after about 96 s. Actual: all four complete within 2 s.

--control keeps an idle connection open, so that the session does not end. Both stop after 20 s.
"""

import time
from harness import IS_CONTROL, Cluster, note, run, run_main


def main():
    with Cluster() as cluster:
        cluster.create("v", "64M", "--bandwidth", "1M")
        cluster.idle_connection = cluster.connect("v") if IS_CONTROL else None
        start_time, written_mib = time.monotonic(), 0
        for _ in range(4):
            result = run(
                "qemu-io", "-f", "raw", cluster.uri("v"), "-c", "write -P 7 0 32M", timeout=20
            )
            if result.returncode == 124:
                break
            assert result.returncode == 0, result.text
            written_mib += 32
            time.sleep(0.1)
        elapsed_seconds = time.monotonic() - start_time
        note(f"{written_mib} MiB written in {elapsed_seconds:.1f} s under a limit of 1 MiB/s")
        return written_mib - 32 > 2 * elapsed_seconds


run_main(main)
