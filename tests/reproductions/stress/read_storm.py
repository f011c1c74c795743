"""Hedged reads multiply the traffic on a link that is already saturated.

Steps: 16 volumes read 1 MiB requests at depth 4 over a link of 1 Gbit/s. With --control, one volume
reads 4 KiB at depth 1.
Expected: the stores send less than 1.5 bytes for each byte that the clients get.
Actual: nearly every read is sent to all three replicas.
"""
from common import *


def count_sent_bytes(cluster):
    ports = " or ".join(f"sport = :{cluster.port(node)}" for node in cluster.nodes)
    return sum(
        map(int, re.findall(r"bytes_acked:(\d+)", run("ss", "-tinH", ports, check=True).text))
    )


with Cluster() as cluster:
    names = [f"volume{index}" for index in range(1 if IS_CONTROL else 16)]
    clients = []
    for name in names:
        cluster.create(name, "4M")
        clients.append(Client(cluster, name, 1024).fill())
    limit_link_rate("1gbit")
    initial_bytes = count_sent_bytes(cluster)
    request_options = ["4K", "--depth", 1] if IS_CONTROL else ["1M", "--depth", 4]
    report = run_bench(
        cluster,
        names,
        "--read-percent",
        100,
        "--no-verify",
        "--duration",
        8,
        "--block-size",
        *request_options,
    )
    read_bytes = report["reads"]["bytes_per_second"] * report["duration_seconds"]
    ratio = (count_sent_bytes(cluster) - initial_bytes) / read_bytes
    expect(ratio < 1.5, f"the stores sent {ratio:.1f} bytes for each byte read")
finish("hedged reads")
