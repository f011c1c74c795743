#!/usr/bin/python3
"""If a volume's quorum comes to include a distant replica, its writes take two round trips.

node2 answers 100 ms late, and node1 stops. A log at depth 1 writes beside 100 random writes a
second, so nothing is overloaded. --control stops node1 before the client attaches.
"""
import namespaces
from harness import *

PROXY_PORT, REPLY_DELAY_MS = 18900, 100
PROXY_PATH = os.path.join(os.path.dirname(namespaces.__file__), "delay_proxy.py")


def measure_log_latency_ms(cluster, seconds):
    output = run(
        *"fio --output-format=json --ioengine=nbd --time_based --ramp_time=1".split(),
        f"--uri={cluster.uri('volume')}",
        f"--runtime={seconds}",
        *"--name=log --rw=write --name=pages --rw=randwrite --iodepth=32 --rate_iops=100".split(),
        check=True,
    ).stdout
    log_job = json.loads(output[output.index("{") :])["jobs"][0]
    return round(log_job["write"]["lat_ns"]["mean"] / 1e6)


def main():
    with Cluster(journal="256M", start=False) as cluster:
        cluster.spawn(
            sys.executable, PROXY_PATH, PROXY_PORT, cluster.port("node2"), REPLY_DELAY_MS / 1000
        )
        cluster.edit("node2", r"\nlisten = ", f'\nadvertise = "127.0.0.1:{PROXY_PORT}"\nlisten = ')
        cluster.up()
        cluster.create("volume")
        if IS_CONTROL:
            cluster.stop("node1")
        client = Client(cluster, "volume")  # Its connection keeps the session for fio.
        for block in range(20):
            client.write(block, 1)
        if not IS_CONTROL:
            cluster.stop("node1")
        latency_ms = measure_log_latency_ms(cluster, 6)
    note(f"the log's mean latency is {latency_ms} ms, with a round trip of {REPLY_DELAY_MS} ms")
    if latency_ms > REPLY_DELAY_MS * 1.5:
        print("BUG: writes wait for a batch without an overload")
        return True
    return False


run_main(main)
