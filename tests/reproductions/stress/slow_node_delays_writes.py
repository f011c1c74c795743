"""Writes do not wait for one far slower node, because the other two are a quorum.

Steps: 100 volumes write at 40% of the rate that they reach in a closed loop. node2 is paused for
18 ms of every 20 ms (not with --control).
Expected: the p99 of the write latency stays below 500 ms, or ten times its value without the fault.
"""
from common import *


def pause_repeatedly(process_id):
    while True:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(0.018)
        os.kill(process_id, signal.SIGCONT)
        time.sleep(0.002)


with Cluster(store="16G") as cluster:
    cluster.create("volume", "4M", "--count", 100)
    names = [f"volume-{index}" for index in range(100)]
    rate = int(
        0.4 * run_bench(cluster, names, "--depth", 4, "--duration", 4)["writes"]["per_second"]
    )

    def measure_p99_ms():
        return run_bench(cluster, names, "--rate", rate, "--duration", 8)["writes"]["latency_ms"][
            "p99"
        ]

    baseline_ms = measure_p99_ms()
    if not IS_CONTROL:
        threading.Thread(
            target=within, args=(60, lambda: pause_repeatedly(cluster.pid("node2"))), daemon=True
        ).start()
    p99_ms = measure_p99_ms()
    expect(
        p99_ms < max(500, 10 * baseline_ms),
        f"at {rate} writes/s, the p99 goes from {baseline_ms:.0f} to {p99_ms:.0f} ms",
    )
finish("slow node")
