"""The ways to measure a row in which a node fails under load."""

import signal
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from . import fio
from .cluster import NODE_NAMES, StatusSample, compute_journal_fill, start_cluster
from .load_generator import build_volume_options, extract_metrics, start_load
from .model import GIB, MIB, REQUIRED_JOURNAL_WRAPS, Context, Json, Measurement, Row
from .processes import wait_until
from .steady_state import (build_checked_options, build_timeline, count_journal_wraps,
                           prefill_volumes, verify_replicas, were_all_reads_verified)

FAULTY_NODE = NODE_NAMES[1]
LEAD_SECONDS = 2  # Of measurement before the fault.
STABLE_HEALTH_SECONDS = 2
RECOVERY_TIMEOUT_SECONDS = 180
JOURNAL_FILL_SECONDS = 30
FULL_JOURNAL_FILL = 0.55  # The throttle holds an overloaded journal at 60%.

SignalSender = Callable[[int], None]


@dataclass(frozen=True)
class Fault:
    """`inject` applies the fault for the given seconds, through a function that sends a signal."""

    inject: Callable[[SignalSender, float], None]
    duration_seconds: float
    needs_restart: bool = False


def kill_process(send_signal: SignalSender, duration_seconds: float) -> None:
    send_signal(signal.SIGKILL)
    time.sleep(duration_seconds)


def pause_process(send_signal: SignalSender, duration_seconds: float) -> None:
    send_signal(signal.SIGSTOP)
    time.sleep(duration_seconds)
    send_signal(signal.SIGCONT)


def slow_process(send_signal: SignalSender, duration_seconds: float) -> None:
    """Lets the process run for 2 ms of every 20 ms."""
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        pause_process(send_signal, 0.018)
        time.sleep(0.002)


KILL = Fault(kill_process, 5, needs_restart=True)
PAUSE = Fault(pause_process, 30)
SLOWDOWN = Fault(slow_process, 10)


def find_recovery_time(samples: Sequence[StatusSample], return_time: float) -> float | None:
    """Returns the start of the final run of healthy samples, once it is long enough."""
    recovery_time = None
    for sample in samples:
        if sample.health != "ok":
            recovery_time = None
        elif recovery_time is None and sample.monotonic_seconds >= return_time:
            recovery_time = sample.monotonic_seconds
    if recovery_time and samples[-1].monotonic_seconds - recovery_time >= STABLE_HEALTH_SECONDS:
        return recovery_time
    return None


def compute_interval_metrics(report: Json, name: str, start_seconds: float,
                             end_seconds: float) -> dict[str, float]:
    window_seconds = report["window_ms"] / 1000
    windows = report["windows"][int(start_seconds / window_seconds):
                                int(end_seconds / window_seconds)]
    return {f"{name}_stall_ms": max(window["longest_stall_ms"] for window in windows),
            f"{name}_writes_per_second": (sum(window["writes"] for window in windows)
                                          / (len(windows) * window_seconds))}


def measure_fault(fault: Fault, context: Context, row: Row) -> Measurement:
    """Keeps the load running until the cluster has three current replicas again."""
    with start_cluster(context, row.topology) as cluster:
        volumes = cluster.create_volumes(row.load)
        options = [*build_checked_options(context, cluster, row.load, volumes),
                   "--warmup", context.warmup_seconds, "--duration", 3600]
        with (cluster.record_status(is_plotted=True) as samples,
              start_load(context, row.load, options) as load):
            load.wait_for_stage("measure")
            time.sleep(LEAD_SECONDS)
            first_status, fault_time = cluster.sample_status(), time.monotonic()
            fault.inject(lambda number: cluster.send_signal(FAULTY_NODE, number),
                         fault.duration_seconds)
            return_time = time.monotonic()
            if fault.needs_restart:
                cluster.run_dev_command("start", FAULTY_NODE)
            recovery_time = None
            while (recovery_time is None and load.process.poll() is None
                   and time.monotonic() < return_time + RECOVERY_TIMEOUT_SECONDS):
                time.sleep(0.1)
                recovery_time = find_recovery_time(list(samples), return_time)
            load.end_measurement()
            report = load.wait_for_report()
        measurement = Measurement(metrics=extract_metrics(report), conditions={
            "journal_wrapped": count_journal_wraps(first_status) >= REQUIRED_JOURNAL_WRAPS,
            "replicas_current_before": first_status.health == "ok",
            "reads_verified": were_all_reads_verified(report),
            "recovered_under_load": recovery_time is not None})
        wait_until(lambda: cluster.sample_status().health == "ok", RECOVERY_TIMEOUT_SECONDS,
                   "the idle cluster is healthy")
        verify_replicas(cluster, measurement)

    start_time = report["start_monotonic_seconds"]
    events = {"fault": fault_time - start_time, "return": return_time - start_time}
    if recovery_time is not None:
        events["three replicas"] = recovery_time - start_time
        measurement.metrics["recovery_seconds"] = recovery_time - return_time
    measurement.metrics |= {
        **compute_interval_metrics(report, "before", 0, events["fault"]),
        **compute_interval_metrics(report, "fault", events["fault"], events["return"]),
        **compute_interval_metrics(report, "return", events["return"], 3600)}
    measurement.details["timeline"] = {**build_timeline(report, samples, is_plotted=True),
                                       "events": events}
    return measurement


def measure_restart(context: Context, row: Row) -> Measurement:
    """Kills all nodes when the first one's journal is full, and restarts that one alone."""
    node = NODE_NAMES[0]
    with start_cluster(context, row.topology) as cluster:
        volumes = cluster.create_volumes(row.load)
        prefill_volumes(context, cluster, volumes, pass_count=1)
        cluster.wait_until_flushed()
        options = [*build_volume_options(cluster, volumes),
                   "--read-back", "--warmup", 0, "--duration", 3600]
        with start_load(context, row.load, options) as load:
            load.wait_for_stage("measure")
            deadline = time.monotonic() + JOURNAL_FILL_SECONDS
            fill = 0.0
            while fill < FULL_JOURNAL_FILL and time.monotonic() < deadline:
                time.sleep(0.1)
                store = cluster.sample_status().stores[f"{node}/0"]
                fill = compute_journal_fill(store)
            for name in NODE_NAMES:
                cluster.send_signal(name, signal.SIGKILL)
            time.sleep(1)  # The killed processes finish their I/O and exit.
            # The journal is the first large area of the store file.
            journal_read_seconds = fio.measure_sequential_read_seconds(
                cluster.directory / node / "store0.img", row.topology.journal_mib * MIB)
            start_time = time.monotonic()
            cluster.run_dev_command("start", node)
            restart_seconds = time.monotonic() - start_time
            cluster.run_dev_command("up")
            load.end_measurement()
            load.wait_for_report()
        wait_until(lambda: cluster.sample_status().health == "ok", RECOVERY_TIMEOUT_SECONDS,
                   "the cluster is healthy")
        measurement = Measurement(conditions={"journal_filled": fill >= FULL_JOURNAL_FILL})
        verify_replicas(cluster, measurement)
    measurement.metrics = {
        "restart_over_read": restart_seconds / (journal_read_seconds * max(fill, 0.01)),
        "restart_seconds": restart_seconds,
        "unflushed_gib": store["journal_unflushed_bytes"] / GIB,
        "journal_read_seconds": journal_read_seconds}
    return measurement
