"""The CPU time, memory and etcd traffic of a running cluster."""

import re
import time
import urllib.request
from collections import Counter
from pathlib import Path

import tomllib

from ..cluster import Cluster
from ..model import KIB, MIB
from ..processes import sample_cpu

ETCD_COUNTERS = {
    "requests": "grpc_server_msg_received_total",
    "transactions": "etcd_server_proposals_committed_total",
    "bytes": "etcd_network_client_grpc_(?:sent|received)_bytes_total",
}


def get_process_kind(process_name: str) -> str:
    return process_name.rstrip("0123456789")


def read_etcd_counters(cluster: Cluster) -> dict[str, float]:
    config = tomllib.loads(cluster.config_path.read_text())["cluster"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"{config['etcd_endpoints'][0]}/metrics", timeout=60) as response:
        text = response.read().decode()
    return {name: sum(map(float, re.findall(rf"^{metric}(?:{{.*}})? (\S+)$", text, re.MULTILINE)))
            for name, metric in ETCD_COUNTERS.items()}


def measure_rates(cluster: Cluster, prefix: str, duration_seconds: float) -> dict[str, float]:
    """Returns the cores that each kind of process uses, and etcd's traffic per second."""
    process_ids = cluster.get_process_ids()
    first_counters, first_cpu = read_etcd_counters(cluster), sample_cpu(process_ids)
    time.sleep(duration_seconds)
    last_counters, last_cpu = read_etcd_counters(cluster), sample_cpu(process_ids)
    elapsed_seconds = last_cpu.monotonic_seconds - first_cpu.monotonic_seconds
    rates = {f"{prefix}_etcd_{name}_per_second": (count - first_counters[name]) / elapsed_seconds
             for name, count in last_counters.items()}
    for name, cores in last_cpu.compute_cores_since(first_cpu).items():
        for key in (f"{prefix}_cores", f"{prefix}_{get_process_kind(name)}_cores"):
            rates[key] = rates.get(key, 0) + cores
    return rates


def measure_memory(cluster: Cluster, prefix: str) -> dict[str, float]:
    """Returns the anonymous memory of each kind of process, and the size of the store files."""
    totals: Counter[str] = Counter()
    for name, process_id in cluster.get_process_ids().items():
        status = Path(f"/proc/{process_id}/status").read_text()
        totals[get_process_kind(name)] += int(status.partition("RssAnon:")[2].split()[0]) * KIB
    totals["files"] = sum(path.stat().st_blocks * 512 for path in cluster.directory.glob("*/*.img"))
    return {f"{prefix}_{kind}_mib": size_bytes / MIB for kind, size_bytes in totals.items()}
