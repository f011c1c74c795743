"""fio as a client of walbd or Ceph, and as the measure of a device's limits."""

import json
import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from .machine import attach_loop_device
from .model import BLOCK_SIZE, KIB, MIB, REPLICA_COUNT, Context, Json, Load
from .processes import collect_output, sample_cpu, start_process

Job = Mapping[str, object]

DEVICE_DURATION_SECONDS = 5
JOURNAL_BATCH_SIZE = 128 * KIB
JOURNAL_MIB = 128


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


def build_timing_options(warmup_seconds: float, duration_seconds: float) -> Job:
    return {"randrepeat": 0, "refill_buffers": 1, "time_based": 1,
            "ramp_time": f"{warmup_seconds * 1000:.0f}ms",
            "runtime": f"{duration_seconds * 1000:.0f}ms", "group_reporting": 1}


def build_client_job(load: Load, warmup_seconds: float, duration_seconds: float) -> Job:
    return {
        "rw": "rw" if load.pattern == "sequential" else "randrw", "rwmixread": load.read_percent,
        "random_distribution": "zipf:1.1" if load.pattern == "zipf" else "random",
        "bs": load.block_size, "iodepth": load.depth, "size": load.volume_mib * MIB,
        "norandommap": 1, **build_timing_options(warmup_seconds, duration_seconds)}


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


def escape_path(path: Path) -> str:
    return str(path).replace(":", r"\:")


def build_device_jobs(devices: Sequence[Path], job: Job) -> list[Job]:
    """Returns `job` once per device. By default it runs in the journal's area, for a fixed time."""
    return [{"filename": escape_path(device), "size": JOURNAL_MIB * MIB, "ioengine": "io_uring",
             "direct": 1, "time_based": 1, "runtime": DEVICE_DURATION_SECONDS, **job}
            for device in devices]


@contextmanager
def create_devices(context: Context, medium: str, load: Load,
                   device_count: int = REPLICA_COUNT) -> Iterator[list[Path]]:
    """Yields fully written files or loop devices, each for a journal and the volumes."""
    size_bytes = (JOURNAL_MIB + load.volume_count * load.volume_mib) * MIB
    devices = []
    with ExitStack() as exit_stack:
        for index in range(device_count):
            path = context.directories[medium] / f"device{index}"
            exit_stack.callback(path.unlink, missing_ok=True)
            devices.append(exit_stack.enter_context(attach_loop_device(path, size_bytes))
                           if medium == "loop" else path)
        run_fio(build_device_jobs(devices, {"rw": "write", "bs": MIB, "iodepth": 4,
                                            "size": size_bytes, "time_based": 0, "runtime": 0}))
        yield devices


def build_synchronous_jobs(devices: Sequence[Path]) -> list[Job]:
    return build_device_jobs(devices, {"rw": "write", "bs": BLOCK_SIZE, "sync": "dsync",
                                       "group_reporting": 1})


def measure_synchronous_write_ms(devices: Sequence[Path]) -> float:
    """Returns the mean latency of parallel streams of synchronous 4 KiB writes."""
    return extract_metrics(run_fio(build_synchronous_jobs(devices))[0])["write_mean_ms"]


def list_mix_streams(load: Load, device_count: int) -> list[tuple[Job, float]]:
    """Returns the I/O of one replica with no merging or absorption, as jobs and relative rates.

    Each block is written twice: in synchronous sequential batches, which have the rate 1, and at a
    random offset with an occasional sync. Each read goes to one of the devices.
    """
    region = {"offset": JOURNAL_MIB * MIB, "size": load.volume_count * load.volume_mib * MIB,
              "bs": BLOCK_SIZE, "iodepth": 128, "norandommap": 1}
    blocks_per_batch = JOURNAL_BATCH_SIZE // BLOCK_SIZE
    streams: list[tuple[Job, float]] = [
        ({"rw": "write", "bs": JOURNAL_BATCH_SIZE, "sync": "dsync", "iodepth": 2}, 1),
        ({**region, "rw": "randwrite", "fdatasync": 8192}, blocks_per_batch)]
    if reads_per_write := load.read_percent / (100 - load.read_percent):
        streams.append(({**region, "rw": "randread"},
                        blocks_per_batch * reads_per_write / device_count))
    return streams


def measure_journaled_write_rate(devices: Sequence[Path], load: Load) -> float:
    """Returns the client writes/s that `devices` allow. Flow weights keep the streams in ratio."""
    count = len(devices)
    jobs = [job for stream, weight in list_mix_streams(load, count)
            for job in build_device_jobs(devices, {**stream, "flow": round(weight)})]
    rates = [report["write"]["bw_bytes"] / BLOCK_SIZE for report in run_fio(jobs)]
    return float(min(sum(rates[:count]), sum(rates[count:])) / count)


def measure_synchronous_p99_beside_mix(devices: Sequence[Path], load: Load,
                                       write_rate: float) -> float:
    """Returns the p99 in ms of synchronous 4 KiB writes beside `write_rate` client writes/s."""
    batch_rate = write_rate * BLOCK_SIZE / JOURNAL_BATCH_SIZE
    jobs: list[Job] = [job for stream, weight in list_mix_streams(load, len(devices))
                       for job in build_device_jobs(devices, {
                           **stream, "new_group": 1, "rate_iops": math.ceil(batch_rate * weight)})]
    return extract_metrics(run_fio(build_synchronous_jobs(devices) + jobs)[0])["write_p99_ms"]


def measure_sequential_read_seconds(path: Path, size_bytes: int) -> float:
    report = run_fio([{"filename": escape_path(path), "size": size_bytes, "rw": "read", "bs": MIB,
                       "iodepth": 8, "ioengine": "io_uring", "direct": 1}])[0]
    return float(size_bytes / report["read"]["bw_bytes"])
