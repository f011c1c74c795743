"""fio as a client of walbd or Ceph, and as the measure of a device's limits."""

import json
import time
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

from .model import BLOCK_SIZE, KIB, MIB, Context, Json, Load
from .processes import collect_output, sample_cpu, start_process

Job = Mapping[str, object]

DEVICE_DURATION_SECONDS = 5
JOURNAL_BATCH_SIZE = 128 * KIB
REPLICA_COUNT = 3


def run_fio(jobs: Sequence[Job], while_running: Callable[[], None] = lambda: None,
            environment: Mapping[str, str] | None = None) -> list[Json]:
    """Returns one report per job, or per group of jobs that set group_reporting."""
    command = ["fio", "--output-format=json", "--thread"]
    for index, job in enumerate(jobs):
        command += [f"--name=job{index}", *(f"--{key}={value}" for key, value in job.items())]
    with start_process(command, environment=environment) as process:
        while_running()
        output = collect_output(process, 900)
    # Engines may print before the report.
    reports: list[Json] = json.loads(output[output.index("{"):])["jobs"]
    return reports


def build_client_job(load: Load, warmup_seconds: float, duration_seconds: float) -> Job:
    return {
        "rw": "rw" if load.pattern == "sequential" else "randrw", "rwmixread": load.read_percent,
        "random_distribution": "zipf:1.1" if load.pattern == "zipf" else "random",
        "bs": load.block_size, "iodepth": load.depth, "size": load.volume_mib * MIB,
        "norandommap": 1, "randrepeat": 0, "refill_buffers": 1, "time_based": 1,
        "ramp_time": f"{warmup_seconds * 1000:.0f}ms",
        "runtime": f"{duration_seconds * 1000:.0f}ms", "group_reporting": 1}


def extract_metrics(report: Json) -> dict[str, float]:
    metrics: dict[str, float] = {}
    for operation in ("write", "read"):
        statistics = report[operation]
        if statistics["total_ios"] > 0:
            percentiles_ns = statistics["clat_ns"]["percentile"]
            metrics |= {
                f"{operation}s_per_second": statistics["iops"],
                f"{operation}_mib_per_second": statistics["bw_bytes"] / MIB,
                f"{operation}_mean_ms": statistics["lat_ns"]["mean"] / 1e6,
                f"{operation}_p99_ms": percentiles_ns["99.000000"] / 1e6,
                f"{operation}_p99.9_ms": percentiles_ns["99.900000"] / 1e6,
                f"{operation}_max_ms": statistics["lat_ns"]["max"] / 1e6}
    return metrics


def run_client(context: Context, load: Load, engine_options: Sequence[Job],
               server_process_ids: Mapping[str, int], environment: Mapping[str, str] | None = None
               ) -> tuple[dict[str, float], dict[str, float]]:
    """Runs one job per element of `engine_options`. Returns metrics, and cores by server."""
    cores: dict[str, float] = {}

    def measure_cores() -> None:
        # The middle of the measurement, because fio does not announce its start.
        time.sleep(context.warmup_seconds + context.duration_seconds * 0.25)
        first_sample = sample_cpu(server_process_ids)
        time.sleep(context.duration_seconds * 0.7)
        cores.update(sample_cpu(server_process_ids).compute_cores_since(first_sample))

    job = build_client_job(load, context.warmup_seconds, context.duration_seconds)
    reports = run_fio([{**options, **job} for options in engine_options], measure_cores,
                      environment)
    return extract_metrics(reports[0]), cores


def build_device_jobs(directory: Path, file_prefix: str, file_mib: int, job: Job) -> list[Job]:
    """Returns `job` once per replica, on files that fio first writes in full."""
    return [{"filename": escape_path(directory / f"{file_prefix}{index}"), "size": file_mib * MIB,
             "overwrite": 1, "ioengine": "io_uring", "direct": 1, "time_based": 1,
             "runtime": DEVICE_DURATION_SECONDS, **job} for index in range(REPLICA_COUNT)]


def escape_path(path: Path) -> str:
    return str(path).replace(":", r"\:")


def measure_synchronous_write_ms(directory: Path) -> float:
    """Returns the mean latency of three parallel streams of synchronous 4 KiB writes."""
    jobs = build_device_jobs(directory, "synchronous", 64, {
        "rw": "write", "bs": BLOCK_SIZE, "sync": "dsync", "group_reporting": 1})
    return extract_metrics(run_fio(jobs)[0])["write_mean_ms"]


def measure_journaled_write_rate(directory: Path, data_mib: int) -> float:
    """Returns the client writes/s that the device allows with no merging or absorption.

    Each replica writes every block twice: in synchronous sequential batches, and at a random
    offset with an occasional sync. fio's flow weights keep the two byte counts equal.
    """
    journal_jobs = build_device_jobs(directory, "journal", 128, {
        "rw": "write", "bs": JOURNAL_BATCH_SIZE, "sync": "dsync", "iodepth": 2, "flow": 1})
    region_jobs = build_device_jobs(directory, "region", data_mib, {
        "rw": "randwrite", "bs": BLOCK_SIZE, "iodepth": 128, "norandommap": 1, "fdatasync": 8192,
        "flow": JOURNAL_BATCH_SIZE // BLOCK_SIZE})
    rates = [report["write"]["bw_bytes"] / BLOCK_SIZE
             for report in run_fio(journal_jobs + region_jobs)]
    return float(min(sum(rates[:REPLICA_COUNT]), sum(rates[REPLICA_COUNT:])) / REPLICA_COUNT)


def measure_sequential_read_seconds(path: Path, size_bytes: int) -> float:
    report = run_fio([{"filename": escape_path(path), "size": size_bytes, "rw": "read", "bs": MIB,
                       "iodepth": 8, "ioengine": "io_uring", "direct": 1}])[0]
    return float(size_bytes / report["read"]["bw_bytes"])
