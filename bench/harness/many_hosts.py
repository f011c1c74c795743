"""The rows in which each volume has its own connections, as if its VM were on its own host."""

import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

from . import fio
from .cluster import Cluster, start_cluster
from .load_generator import LoadGenerator, start_load
from .model import REPLICA_COUNT, Context, Load, Measurement, Row
from .processes import count_tcp_connections, wait_until
from .scenarios import add_floor_metrics
from .steady_state import (build_checked_options, observe_measurement, verify_replicas,
                           was_machine_idle, were_all_reads_verified)

P99_LIMIT_MS = 1.0
CLOSED_LOOP_TARGET = 300_000  # Writes/s.
DEVICE_RATE_FRACTION = 0.9  # Of fio's rate: the closed loop's target on a device.
PARTIAL_LOAD_FRACTION = 0.6  # Of that target: the rate at which p99 is compared with fio's.
MAX_UNSENT_FRACTION = 0.01
HEALTH_TIMEOUT_SECONDS = 180

SEARCH_RANGE = 16  # The closed loop's rate over the lowest rate that the bisection considers.
BISECTION_COUNT = 6
RATE_STEP = SEARCH_RANGE ** (1 / 2 ** BISECTION_COUNT)  # The resolution, 4.4%.
PROBE_DURATION_FRACTION = 0.2
CONFIRMATION_FRACTIONS = (1, 0.95, 0.85, 0.7, 0.5, 0.25)  # Of the bisection's result.


class SteppedLoad:
    """Measures one load at several rates. One client checks the reads of all of them."""

    def __init__(self, context: Context, cluster: Cluster, load: Load,
                 generator: LoadGenerator) -> None:
        self.context = context
        self.cluster = cluster
        self.load = load
        self.generator = generator
        self.steps: list[Measurement] = []

    def measure(self, write_rate: float) -> Measurement:
        """Measures for the full duration. A `write_rate` of 0 selects a closed loop."""
        return self._run_step(self.context, write_rate)

    @staticmethod
    def scale_to_probe(seconds: float) -> float:
        return seconds * PROBE_DURATION_FRACTION

    def probe(self, write_rate: float) -> Measurement:
        return self._run_step(replace(
            self.context, concurrent_command=None,
            warmup_seconds=self.scale_to_probe(self.context.warmup_seconds),
            duration_seconds=self.scale_to_probe(self.context.duration_seconds)), write_rate)

    def replace_journal_contents(self) -> float:
        """Runs a closed loop until no journal holds the prefill. Returns its last writes/s."""
        wrap_count = 0.0
        while True:
            metrics = self.probe(0).metrics
            wrap_count += metrics["journal_wraps_during"]
            if wrap_count >= 1 or self.context.is_quick:
                return metrics["writes_per_second"]

    def _run_step(self, context: Context, write_rate: float) -> Measurement:
        # A replica may still be catching up after an earlier step that overloaded it.
        wait_until(lambda: self.cluster.sample_status().health == "ok", HEALTH_TIMEOUT_SECONDS,
                   "the cluster is healthy")
        load = self.load.with_write_rate(write_rate)
        self.generator.start_step(load.rate, context.warmup_seconds, context.duration_seconds)
        step = observe_measurement(context, self.cluster, load, self.generator,
                                   self.generator.wait_for_step_report)
        step.metrics["offered_writes_per_second"] = write_rate
        step.conditions["machine_idle"] = was_machine_idle(step)
        step.conditions["connection_per_volume"] = (
            count_tcp_connections(self.cluster.get_first_store_port()) >= load.volume_count)
        self.steps.append(step)
        return step

    def finish(self, result: Measurement) -> None:
        """Reads every block, compares the replicas, and records that and all steps in `result`."""
        result.conditions["reads_verified"] = (
            were_all_reads_verified(self.generator.wait_for_report())
            and all(step.conditions.get("reads_verified", True) for step in self.steps))
        if not self.cluster.is_single_node():
            verify_replicas(self.cluster, result)
        result.details["steps"] = [dict(step.metrics) for step in self.steps]


@contextmanager
def start_stepped_load(context: Context, row: Row) -> Iterator[SteppedLoad]:
    with start_cluster(context, row.topology) as cluster:
        options = build_checked_options(context, cluster, row.load,
                                        cluster.create_volumes(row.load))
        with start_load(context, row.load, options, has_steps=True) as generator:
            generator.wait_for_stage("idle")
            yield SteppedLoad(context, cluster, row.load, generator)


def is_overloaded(step: Measurement) -> bool:
    return step.metrics["unsent_fraction"] > MAX_UNSENT_FRACTION


def meets_latency_limit(step: Measurement, metric: str = "write_p99_ms") -> bool:
    return (not is_overloaded(step) and step.conditions["replicas_current"]
            and step.metrics.get(metric, math.inf) <= P99_LIMIT_MS)


def search_rate(peak_rate: float, probe: Callable[[float], Measurement],
                measure: Callable[[float], Measurement],
                metric: str = "write_p99_ms", search_range: float = SEARCH_RANGE) -> Measurement:
    """Returns a result of `measure` at the highest rate within the limit, or else its last one.

    Noise only raises latency. A probe that misses the limit without a backlog is therefore
    repeated, the rate then rises in steps past any bound that noise has set, and the result must
    hold in a separate, longer measurement.
    """
    def is_within_limit(rate: float) -> bool:
        step = probe(rate)
        return meets_latency_limit(step, metric) or (
            not is_overloaded(step) and meets_latency_limit(probe(rate), metric))

    low_rate, high_rate = peak_rate / search_range, peak_rate
    for _ in range(BISECTION_COUNT):
        rate = math.sqrt(low_rate * high_rate)
        low_rate, high_rate = (rate, high_rate) if is_within_limit(rate) else (low_rate, rate)
    while is_within_limit(low_rate * RATE_STEP):
        low_rate *= RATE_STEP
    for fraction in CONFIRMATION_FRACTIONS:
        step = measure(low_rate * fraction)
        if meets_latency_limit(step, metric):
            break
    return step


def measure_device_limits(context: Context, row: Row,
                          device_count: int = REPLICA_COUNT) -> dict[str, float]:
    """Returns fio's figures for the row's I/O mix. tmpfs is no device, and has none."""
    if row.topology.medium == "tmpfs":
        return {}
    with fio.create_devices(context, row.topology.medium, row.load, device_count) as devices:
        device_rate = fio.measure_journaled_write_rate(devices, row.load)
        target_rate = min(CLOSED_LOOP_TARGET, DEVICE_RATE_FRACTION * device_rate)
        return {"device_writes_per_second": device_rate, "target_writes_per_second": target_rate,
                "device_p99_ms": fio.measure_synchronous_p99_beside_mix(
                    devices, row.load, PARTIAL_LOAD_FRACTION * target_rate)}


def add_rate_over_target(result: Measurement, limits: dict[str, float]) -> None:
    """`limits` is the result of measure_device_limits."""
    result.metrics |= limits
    if limits:
        result.metrics["rate_over_target"] = (result.metrics["writes_per_second"]
                                              / limits["target_writes_per_second"])


def measure_partial_load(load: SteppedLoad, limits: dict[str, float]) -> Measurement:
    """Measures at the rate of limits["device_p99_ms"], and adds p99_over_device_ms to `limits`."""
    load.cluster.wait_until_flushed()
    step = load.measure(PARTIAL_LOAD_FRACTION * limits["target_writes_per_second"])
    limits["p99_over_device_ms"] = step.metrics["write_p99_ms"] - limits["device_p99_ms"]
    return step


def finish_open_loop(context: Context, row: Row, result: Measurement) -> Measurement:
    result.metrics["writes_per_second_at_1_ms"] = (
        result.metrics["writes_per_second"] if meets_latency_limit(result) else 0)
    add_floor_metrics(
        context, row.load.with_write_rate(result.metrics["offered_writes_per_second"]), result)
    return result


def measure_fixed_rate(write_rate: float, context: Context, row: Row) -> Measurement:
    with start_stepped_load(context, row) as load:
        if not context.is_quick:
            load.replace_journal_contents()
        result = load.measure(context.write_rate or write_rate)
        load.finish(result)
    result.conditions["rate_sustained"] = not is_overloaded(result)
    return finish_open_loop(context, row, result)


def measure_rate_at_latency_limit(context: Context, row: Row) -> Measurement:
    if context.write_rate:
        return measure_fixed_rate(context.write_rate, context, row)
    limits = measure_device_limits(context, row)
    with start_stepped_load(context, row) as load:
        result = search_rate(load.replace_journal_contents(), load.probe, load.measure)
        if limits:
            measure_partial_load(load, limits)
        load.finish(result)
    result.metrics |= limits
    return finish_open_loop(context, row, result)


def measure_closed_loop(context: Context, row: Row) -> Measurement:
    limits = measure_device_limits(context, row)
    with start_stepped_load(context, row) as load:
        load.replace_journal_contents()
        result = load.measure(0)
        load.finish(result)
    add_rate_over_target(result, limits)
    return result
