"""Measures a load on a healthy cluster, and checks the conditions under which the run counts."""

import os
import subprocess
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager

from .cluster import NODE_NAMES, Cluster, StatusSample, compute_journal_fill
from .load_generator import (LoadGenerator, build_volume_options, extract_metrics, run_load,
                             start_load)
from .model import (BLOCK_SIZE, GIB, MIB, REPLICA_COUNT, REQUIRED_JOURNAL_WRAPS, BenchmarkError,
                    Context, Json, Load, Measurement)
from .processes import read_peak_memory_bytes, sample_cpu, sample_machine_cpu

MEMORY_PER_ALLOCATED_BYTE = 1.25 / 1024
MEMORY_PER_STORE_BYTES = 256 * MIB
# With more load from other processes, the kernel's time cannot be attributed to the servers.
MAX_OTHER_CORES = 1


def compute_prefill_passes(context: Context, cluster: Cluster, load: Load) -> float:
    """Returns how often the volumes must be written for each journal to wrap often enough."""
    if context.is_quick:
        return 1
    wraps_per_pass = load.volume_count * load.volume_mib / cluster.topology.journal_mib
    missing_wraps = REQUIRED_JOURNAL_WRAPS - count_journal_wraps(cluster.sample_status())
    return max(1, missing_wraps / wraps_per_pass)


def count_journal_wraps(status: StatusSample) -> float:
    """Returns the wraps since the start of the process, of the journal that wrapped least."""
    return float(min((store["journal_written_bytes"] / store["journal_size_bytes"]
                      for store in status.stores.values()), default=0))


def build_checked_options(context: Context, cluster: Cluster, load: Load,
                          volumes: Sequence[str]) -> list[object]:
    """Returns the options with which every block is prefilled, and read back at the end."""
    targets = (["--config", cluster.config_path, *volumes] if load.uses_vhost_user
               else build_volume_options(cluster, volumes))
    return [*targets, "--read-back",
            "--prefill-passes", compute_prefill_passes(context, cluster, load)]


def prefill_volumes(context: Context, cluster: Cluster, volumes: Sequence[str],
                    pass_count: float) -> None:
    """Prefills for a client that does not prefill by itself."""
    run_load(context, Load(read_percent=100), [
        *build_volume_options(cluster, volumes), "--warmup", 0, "--duration", 0.1,
        "--prefill-passes", pass_count])


def were_all_reads_verified(report: Json) -> bool:
    return bool(report["verified_block_count"] > 0 and report["unverified_block_count"] == 0)


def was_machine_idle(measurement: Measurement) -> bool:
    metrics = measurement.metrics
    return metrics["other_cores"] + metrics["steal_cores"] <= MAX_OTHER_CORES


def add_cpu_metrics(measurement: Measurement, cores: Mapping[str, float],
                    process_ids: Mapping[str, int], kernel_cores: float = 0,
                    replica_count: int = REPLICA_COUNT) -> None:
    """`cores` is the CPU use of the servers in `process_ids` during the measurement.

    `kernel_cores` is divided among the servers in proportion to it.
    """
    metrics = measurement.metrics
    metrics["kernel_cores"] = kernel_cores
    metrics["server_cores"] = sum(cores.values()) + kernel_cores
    scale = metrics["server_cores"] / (sum(cores.values()) or 1)
    node_cores, gateway_cores = (
        scale * sum(value for name, value in cores.items() if name.startswith(role))
        for role in ("node", "gateway"))
    if node_cores and (write_rate := metrics.get("writes_per_second")):
        metrics["node_and_gateway_cores"] = node_cores + gateway_cores
        metrics["node_us_per_replica_write"] = 1e6 * node_cores / (replica_count * write_rate)
        metrics["gateway_us_per_write"] = 1e6 * gateway_cores / write_rate
    for operation in ("writes", "reads"):
        if f"{operation}_per_second" in metrics and metrics["server_cores"] > 0:
            metrics[f"{operation}_per_core"] = (metrics[f"{operation}_per_second"]
                                                / metrics["server_cores"])
    measurement.details["cores_by_process"] = dict(cores)
    measurement.conditions["all_processes_counted"] = cores.keys() == process_ids.keys()


def add_cluster_conditions(measurement: Measurement, first_status: StatusSample,
                           samples: Sequence[StatusSample]) -> None:
    """`first_status` is from the start of the measurement, and `samples` cover all of it."""
    wrap_count = count_journal_wraps(first_status)
    unhealthy_samples = [
        {"seconds": sample.monotonic_seconds - first_status.monotonic_seconds,
         "health": sample.health, "volume": sample.unhealthy_volume}
        for sample in (first_status, *samples) if sample.health != "ok"]
    measurement.metrics["journal_wraps_before"] = wrap_count
    measurement.conditions["journal_wrapped"] = wrap_count >= REQUIRED_JOURNAL_WRAPS
    measurement.conditions["replicas_current"] = not unhealthy_samples
    measurement.details["unhealthy_samples"] = unhealthy_samples


def list_attached_samples(context: Context, first_status: StatusSample,
                          samples: Sequence[StatusSample]) -> list[StatusSample]:
    """Omits the start of a client, because a volume is briefly degraded while it is attached."""
    attached_time = first_status.monotonic_seconds + max(context.warmup_seconds, 2)
    return [sample for sample in samples if sample.monotonic_seconds >= attached_time]


def compute_store_metrics(first: StatusSample, last: StatusSample) -> dict[str, float]:
    def sum_increase(*counters: str) -> int:
        return sum(last.stores[name][counter] - first.stores[name][counter]
                   for name in first.stores.keys() & last.stores.keys() for counter in counters)

    metrics = {"journal_wraps_during": count_journal_wraps(last) - count_journal_wraps(first)}
    if appended_blocks := sum_increase("appended_blocks"):
        device_bytes = sum_increase("journal_written_bytes", "flushed_bytes",
                                    "metadata_written_bytes")
        metrics["device_bytes_per_replica_byte"] = device_bytes / (appended_blocks * BLOCK_SIZE)
        metrics["flushed_blocks_per_second"] = (
            sum_increase("flushed_bytes") / BLOCK_SIZE
            / (last.monotonic_seconds - first.monotonic_seconds))
        metrics["blocks_per_journal_batch"] = appended_blocks / sum_increase("journal_batch_count")
    return metrics


def compute_memory_metrics(cluster: Cluster, status: StatusSample) -> dict[str, float]:
    budget_bytes = sum(store["allocated_bytes"] * MEMORY_PER_ALLOCATED_BYTE
                       + store["journal_size_bytes"] + MEMORY_PER_STORE_BYTES
                       for store in status.stores.values()) / len(cluster.node_names)
    process_ids = cluster.get_process_ids()
    peak_bytes = max(read_peak_memory_bytes(process_ids[name]) for name in cluster.node_names)
    return {"node_memory_gib": peak_bytes / GIB, "memory_over_budget": peak_bytes / budget_bytes}


def build_timeline(report: Json, samples: Sequence[StatusSample], is_plotted: bool) -> Json:
    """Returns the data of a plot over time, in seconds from the start of the measurement."""
    window_seconds = report["window_ms"] / 1000
    windows = report["windows"][:int(report["duration_seconds"] / window_seconds + 1e-6)]
    journal = []
    for sample in samples:
        seconds = sample.monotonic_seconds - report["start_monotonic_seconds"]
        store = sample.stores.get(f"{NODE_NAMES[0]}/0")
        if store and 0 <= seconds <= report["duration_seconds"]:
            journal.append({
                "seconds": seconds,
                "unflushed": compute_journal_fill(store),
                "retained": store["journal_retained_bytes"] / store["journal_size_bytes"]})
    return {"window_seconds": window_seconds, "journal": journal, "events": {},
            "is_plotted": is_plotted,
            "writes_per_second": [window["writes"] / window_seconds for window in windows]}


@contextmanager
def run_concurrent_command(command: str | None, process_ids: Mapping[str, int]) -> Iterator[None]:
    """Starts the shell command `command`, if there is one, and waits for it on exit."""
    if command is None:
        yield
        return
    variables = {f"{role.upper()}_PIDS": ",".join(
        str(process_id) for name, process_id in process_ids.items() if name.startswith(role))
        for role in ("node", "gateway", "client")}
    with subprocess.Popen(command, shell=True, env={**os.environ, **variables}) as process:
        yield
    if process.returncode != 0:
        raise BenchmarkError(f"--during: '{command}' exited with code {process.returncode}")


def measure_load(context: Context, cluster: Cluster, load: Load,
                 options: Sequence[object], is_plotted: bool = False) -> Measurement:
    """`options` are those of build_checked_options, or of build_volume_options for writes only."""
    timing = ["--warmup", context.warmup_seconds, "--duration", context.duration_seconds]
    with start_load(context, load, [*options, *timing]) as generator:
        return observe_measurement(context, cluster, load, generator, generator.wait_for_report,
                                   is_plotted)


def observe_measurement(context: Context, cluster: Cluster, load: Load, generator: LoadGenerator,
                        wait_for_report: Callable[[], Json], is_plotted: bool = False
                        ) -> Measurement:
    """Samples the cluster during the next measurement of `generator`."""
    process_ids = cluster.get_process_ids()
    sampled_ids = {**process_ids, "client": generator.process.pid}
    generator.wait_for_stage("measure")
    with run_concurrent_command(context.concurrent_command, sampled_ids):
        first_cpu, first_machine_cpu = sample_cpu(sampled_ids), sample_machine_cpu()
        first_status = cluster.sample_status()
        with cluster.record_status(is_plotted) as samples:
            generator.wait_for_measurement_end()
            last_cpu, last_machine_cpu = sample_cpu(sampled_ids), sample_machine_cpu()
            last_status = cluster.sample_status()
    report = wait_for_report()

    measurement = Measurement(metrics=extract_metrics(report))
    cores = last_cpu.compute_cores_since(first_cpu)
    machine_cores = last_machine_cpu.compute_cores_since(first_machine_cpu)
    busy_cores = machine_cores.pop("busy")
    measurement.metrics["steal_cores"] = machine_cores.pop("steal")
    process_cores = sum(machine_cores.values())
    measurement.metrics["other_cores"] = max(0, process_cores - sum(cores.values()))
    if "client" in cores:
        measurement.metrics["client_cores"] = cores.pop("client")
    kernel_cores = max(0, busy_cores - process_cores) if was_machine_idle(measurement) else 0
    add_cpu_metrics(measurement, cores, process_ids, kernel_cores, len(cluster.node_names))
    # A sample that ends after the measurement may show the client's disconnection.
    end_time = report["start_monotonic_seconds"] + report["duration_seconds"]
    add_cluster_conditions(measurement, first_status, [
        sample for sample in samples
        if sample.monotonic_seconds + sample.duration_seconds < end_time])
    measurement.metrics |= compute_store_metrics(first_status, last_status)
    measurement.metrics |= compute_memory_metrics(cluster, last_status)
    if report["verified_block_count"] + report["unverified_block_count"] > 0:
        measurement.conditions["reads_verified"] = were_all_reads_verified(report)
    if load.rate > 0:
        measurement.metrics["unsent_fraction"] = (report["unsent_request_count"]
                                                  / (load.rate * report["duration_seconds"]))
    measurement.details["timeline"] = build_timeline(report, samples, is_plotted)
    return measurement


def verify_replicas(cluster: Cluster, measurement: Measurement) -> None:
    cluster.verify_volumes()
    measurement.conditions["replicas_identical"] = True
