"""Samples one machine's counters each second. Every counter only increases."""

import hashlib
import os
import re
import time
import urllib.request
from collections import Counter
from pathlib import Path

from ..model import MIB, Json

CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CALIBRATION_BYTES = 16 * MIB
METRICS = {
    "appended_bytes": "walbd_store_appended_bytes_total",
    "journal_write_seconds": "walbd_store_journal_write_duration_seconds_sum",
    "journal_write_count": "walbd_store_journal_write_duration_seconds_count",
    "throttle_seconds": "walbd_store_throttle_delay_seconds_total",
    "flusher_seconds": "walbd_store_flusher_busy_seconds_total",
    "loop_seconds": "walbd_loop_busy_seconds_total",
}


def measure_calibration_seconds() -> float:
    """Returns the CPU time of a fixed computation, which compares the machines' processors."""
    data = bytes(CALIBRATION_BYTES)
    start_seconds = time.process_time()
    hashlib.blake2b(data).digest()
    return time.process_time() - start_seconds


def read_machine_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {name: int(value) / TICKS_PER_SECOND for name, value in zip(CPU_FIELDS, ticks)}
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    counters["sent_segments"] = int(values[names.index("OutSegs")])
    counters["retransmitted_segments"] = int(values[names.index("RetransSegs")])
    return counters


def read_process_cpu_seconds() -> dict[int, tuple[str, float, float]]:
    """Returns the role, user time and system time of each server and load generator."""
    processes = {}
    for directory in Path("/proc").glob("[0-9]*"):
        try:
            name, _, fields = (directory / "stat").read_text().partition("(")[2].rpartition(")")
            if name not in ("walbd", "nbdkit", "etcd"):
                continue
            is_client = b"\0bench\0" in (directory / "cmdline").read_bytes()
        except (FileNotFoundError, ProcessLookupError):
            continue
        user_ticks, system_ticks = map(int, fields.split()[11:13])
        processes[int(directory.name)] = ("client" if is_client else "server",
                                          user_ticks / TICKS_PER_SECOND,
                                          system_ticks / TICKS_PER_SECOND)
    return processes


def read_metrics(url: str) -> dict[str, float]:
    """Returns nothing if the server does not answer in time."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(url, timeout=3) as response:
            page = response.read().decode()
    except OSError:
        return {}
    return {name: sum(map(float, re.findall(rf"^{metric}(?:{{.*}})? (\S+)$", page, re.MULTILINE)))
            for name, metric in METRICS.items()}


def sample_machine(end_time: float, metrics_url: str | None) -> Json:
    """Samples until the Unix time `end_time`. A process that has exited keeps its last sample."""
    calibration_seconds = measure_calibration_seconds()
    samples = []
    processes: dict[int, tuple[str, float, float]] = {}
    metrics: dict[str, float] = {}
    while (now := time.time()) < end_time:
        sample = Counter({"time": now} | read_machine_counters())
        processes |= read_process_cpu_seconds()
        for role, user_seconds, system_seconds in processes.values():
            sample.update({f"{role}_user": user_seconds, f"{role}_system": system_seconds})
        metrics |= read_metrics(metrics_url) if metrics_url else {}
        samples.append({name: round(value, 4) for name, value in (dict(sample) | metrics).items()})
        time.sleep(1 - time.time() % 1)
    return {"core_count": os.cpu_count(), "calibration_seconds": calibration_seconds,
            "samples": samples}
