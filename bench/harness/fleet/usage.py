"""The CPU time, memory and etcd traffic of a running cluster."""

import re
import ssl
import time
import urllib.request
from collections.abc import Callable, Mapping
from pathlib import Path

import tomllib

from ..cluster import Cluster
from ..model import KIB, MIB
from ..processes import sample_cpu

# Each counter's metric, and how the members' values combine. Every member commits every proposal.
ETCD_COUNTERS: dict[str, tuple[str, Callable[[list[float]], float]]] = {
    "requests": ("grpc_server_msg_received_total", sum),
    "transactions": ("etcd_server_proposals_committed_total", max),
    "bytes": ("etcd_network_client_grpc_(?:sent|received)_bytes_total", sum),
}


def sum_by_kind(prefix: str, unit: str, values: Mapping[str, float]) -> dict[str, float]:
    """Returns the total of `values`, and a sum for each kind of process, such as "node"."""
    sums = {f"{prefix}_{unit}": sum(values.values())}
    for process_name, value in values.items():
        key = f"{prefix}_{re.split('[0-9]', process_name)[0]}_{unit}"
        sums[key] = sums.get(key, 0) + value
    return sums


def read_cpu_seconds(cluster: Cluster) -> dict[str, float]:
    """Returns the CPU time by "NAME/PID", so that a restarted process has a new key."""
    process_ids = cluster.get_process_ids()
    return sample_cpu({f"{name}/{pid}": pid for name, pid in process_ids.items()}).cpu_seconds


def sum_samples(page: str, metric: str) -> float:
    return sum(map(float, re.findall(rf"^{metric}(?:{{.*}})? (\S+)$", page, re.MULTILINE)))


def read_etcd_counters(cluster: Cluster) -> dict[str, float]:
    config = tomllib.loads(cluster.config_path.read_text())["cluster"]
    context = ssl.create_default_context(cafile=cluster.directory / "ca-cert.pem")
    context.load_cert_chain(cluster.directory / "cert.pem", cluster.directory / "key.pem")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))
    pages = []
    for endpoint in config["etcd_endpoints"]:
        with opener.open(f"{endpoint}/metrics", timeout=60) as response:
            pages.append(response.read().decode())
    return {name: combine([sum_samples(page, metric) for page in pages])
            for name, (metric, combine) in ETCD_COUNTERS.items()}


def measure_rates(cluster: Cluster, prefix: str, duration_seconds: float) -> dict[str, float]:
    """Returns the cores that each kind of process uses, and etcd's traffic per second."""
    process_ids = cluster.get_process_ids()
    first_counters, first_cpu = read_etcd_counters(cluster), sample_cpu(process_ids)
    time.sleep(duration_seconds)
    last_counters, last_cpu = read_etcd_counters(cluster), sample_cpu(process_ids)
    elapsed_seconds = last_cpu.monotonic_seconds - first_cpu.monotonic_seconds
    rates = {f"{prefix}_etcd_{name}_per_second": (count - first_counters[name]) / elapsed_seconds
             for name, count in last_counters.items()}
    return rates | sum_by_kind(prefix, "cores", last_cpu.compute_cores_since(first_cpu))


def measure_memory(cluster: Cluster, prefix: str) -> dict[str, float]:
    """Returns the anonymous memory of each kind of process, and the size of the store files."""
    sizes_mib = {}
    for name, process_id in cluster.get_process_ids().items():
        status = Path(f"/proc/{process_id}/status").read_text()
        sizes_mib[name] = int(status.partition("RssAnon:")[2].split()[0]) * KIB / MIB
    store_paths = cluster.directory.glob("*/*.img")
    sizes_mib["files"] = sum(path.stat().st_blocks for path in store_paths) * 512 / MIB
    return sum_by_kind(prefix, "mib", sizes_mib)
