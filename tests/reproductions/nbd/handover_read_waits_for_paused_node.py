"""At a handover's destination, one paused node delays a read by 2 s for each MiB.

Steps:
1. A client of gateway0 writes 16 MiB and stays connected. Start a handover to gateway1.
2. A client of gateway1 reads those 16 MiB in a loop.
3. Pause one node with SIGSTOP. Repeat for each node, one at a time.

Expected: reads continue on the other two nodes without a timeout (hedged after 4 to 25 ms).
Actual: the read in progress takes up to 32 s.

--control reads through gateway0, without a handover.
"""
import signal
import sys
import threading
import time
from harness import MIB, Cluster, note, run_main

READ_SIZE, TOLERATED_LATENCY_SECONDS = 16 * MIB, 3.5


def measure_longest_read(cluster, reader, node):
    latencies, deadline = [], time.monotonic() + 1

    def read_until_deadline():
        while (start_time := time.monotonic()) < deadline:
            reader.pread(READ_SIZE, 0)
            latencies.append(time.monotonic() - start_time)

    thread = threading.Thread(target=read_until_deadline, daemon=True)
    thread.start()
    time.sleep(0.4)
    cluster.signal(signal.SIGSTOP, node)
    thread.join(45)
    cluster.signal(signal.SIGCONT, node)
    thread.join()
    assert cluster.healthy()
    note(f"{node} paused: the longest read took {max(latencies):.2f} s")
    return max(latencies)


def main():
    with Cluster("--gateways", 2) as cluster:
        cluster.create("v")
        reader = source = cluster.connect("v")
        source.pwrite(b"a" * READ_SIZE, 0)
        if "--control" not in sys.argv:
            cluster.cli("volume", "handover", "start", "v", "--to", "gateway1", check=True)
            reader = cluster.connect("v", "gateway1")
        return any(
            measure_longest_read(cluster, reader, node) > TOLERATED_LATENCY_SECONDS
            for node in cluster.nodes * 6
        )


run_main(main)
