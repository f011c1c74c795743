"""The rows that compare the fleet load under a fault or an overload with a control."""

import time
from collections.abc import Callable, Mapping
from contextlib import nullcontext
from functools import partial

from .impairments import Impairment, limit_disk_rate, pause_process
from .load_generator import extract_metrics
from .many_hosts import SteppedLoad, start_stepped_load
from .model import Context, Json, Measurement, Row
from .repairs import WRITE_RATE, compare_with_control, wait_until_healthy
from .scenarios import merge_conditions

FAULT_DELAY_SECONDS = 0.2  # After the start of a step.
OVERLOAD_FACTOR = 2
BRIEF_PAUSE_SECONDS = 0.3
BRIEF_PAUSE_LOAD_FRACTION = 0.8  # Of the closed loop's rate.
RECOVERY_LIMIT_SECONDS = 3
# An open loop's control is valid only within these limits.
MIN_COMPLETED_FRACTION = 0.9
MAX_CONTROL_P99_MS = 15
DISK_RATE_FACTOR = 0.5
BRIEF_PAUSE_RATE_FACTOR = 0.7
MAX_RATE_STEP_COUNT = 4


def run_step(load: SteppedLoad, rate: float, seconds: float,
             impairment: Impairment = lambda _: nullcontext()) -> Json:
    """Returns the report of `rate` requests/s, or of a closed loop if `rate` is 0."""
    load.generator.start_step(rate, 0, seconds)
    time.sleep(FAULT_DELAY_SECONDS)
    with impairment(load.cluster):
        return load.generator.wait_for_step_report()


def run_control(load: SteppedLoad, rate: float) -> Json:
    wait_until_healthy(load.cluster)
    if load.context.warmup_seconds:
        run_step(load, rate, load.context.warmup_seconds)
    return run_step(load, rate, load.context.duration_seconds)


def compute_request_rate(report: Json) -> float:
    return float(report["writes"]["per_second"] + report["reads"]["per_second"])


def measure_with_check(context: Context, row: Row,
                       measure: Callable[[SteppedLoad], Measurement]) -> Measurement:
    with start_stepped_load(context, row) as load:
        result = measure(load)
        wait_until_healthy(load.cluster)
        load.finish(result)
    return result


def is_sustained(report: Json, rate: float) -> bool:
    """Returns whether an open loop at `rate` requests/s ran without a backlog."""
    return bool(compute_request_rate(report) >= MIN_COMPLETED_FRACTION * rate
                and report["writes"]["latency_ms"]["p99"] <= MAX_CONTROL_P99_MS)


class ControlledLoad:
    """Compares a load under each of several faults with its control, on one cluster."""

    def __init__(self, load: SteppedLoad) -> None:
        self.load = load
        self.duration_seconds = load.context.duration_seconds
        self._controls: dict[float, Json] = {}

    def compute_default_rate(self) -> float:
        """Returns the requests/s of an open loop. The load must have writes."""
        return self.load.load.with_write_rate(self.load.context.write_rate or WRITE_RATE).rate

    def measure_control(self, rate: float) -> Json:
        """Runs once for each `rate`. The cluster is healthy on return."""
        if rate not in self._controls:
            self._controls[rate] = run_control(self.load, rate)
        wait_until_healthy(self.load.cluster)
        return self._controls[rate]

    def find_sustained_rate(self, rate: float, factor: float) -> float:
        """Multiplies `rate` by `factor` until its control has no backlog, or the steps run out."""
        for _ in range(MAX_RATE_STEP_COUNT):
            if is_sustained(self.measure_control(rate), rate):
                break
            rate *= factor
        return rate

    def compare(self, rate: float, report: Json) -> Measurement:
        control = extract_metrics(self._controls[rate])
        metrics = extract_metrics(report)
        result = compare_with_control(control, metrics)
        result.metrics |= {
            "control_writes_per_second": control["writes_per_second"],
            "control_stall_ms": control["longest_stall_ms"],
            "stall_over_control_ms": metrics["longest_stall_ms"] - control["longest_stall_ms"],
            "rate_over_control": metrics["writes_per_second"] / control["writes_per_second"]}
        if rate:
            result.conditions["control_sustained"] = is_sustained(self._controls[rate], rate)
        return result


Comparison = Callable[[ControlledLoad], Measurement]


def measure_comparison(comparison: Comparison, context: Context, row: Row) -> Measurement:
    return measure_with_check(context, row, lambda load: comparison(ControlledLoad(load)))


def compare_all(comparisons: Mapping[str, Comparison], load: ControlledLoad) -> Measurement:
    """Prefixes each metric with the name of its comparison."""
    combined = Measurement()
    for name, comparison in comparisons.items():
        result = comparison(load)
        combined.metrics |= {f"{name}/{metric}": value for metric, value in result.metrics.items()}
        merge_conditions(combined, result)
    return combined


def compare_impairment(impairment: Impairment, load: ControlledLoad, rate: float | None = None,
                       min_seconds: float = 0) -> Measurement:
    """A `rate` of 0 selects a closed loop."""
    rate = load.compute_default_rate() if rate is None else rate
    load.measure_control(rate)
    return load.compare(
        rate, run_step(load.load, rate, max(load.duration_seconds, min_seconds), impairment))


def compare_slow_disk(operations_per_second: int, load: ControlledLoad) -> Measurement:
    """Lowers the rate first, because loop devices sustain less than tmpfs."""
    rate = load.find_sustained_rate(DISK_RATE_FACTOR * load.compute_default_rate(),
                                    DISK_RATE_FACTOR)
    return compare_impairment(partial(limit_disk_rate, operations_per_second), load, rate)


def compare_overload(load: ControlledLoad) -> Measurement:
    peak_rate = compute_request_rate(load.measure_control(0))
    report = run_step(load.load, OVERLOAD_FACTOR * peak_rate, load.duration_seconds)
    return Measurement(metrics={"rate_over_peak": compute_request_rate(report) / peak_rate,
                                "peak_requests_per_second": peak_rate})


def compare_brief_pause(process_name: str, load: ControlledLoad) -> Measurement:
    """Compares the latency from RECOVERY_LIMIT_SECONDS after the pause with the control's.

    An open loop batches less than a closed one, so its capacity may be below the peak.
    """
    peak_rate = compute_request_rate(load.measure_control(0))
    rate = load.find_sustained_rate(BRIEF_PAUSE_LOAD_FRACTION * peak_rate, BRIEF_PAUSE_RATE_FACTOR)
    load.measure_control(rate)
    load.load.generator.start_step(
        rate, FAULT_DELAY_SECONDS + BRIEF_PAUSE_SECONDS + RECOVERY_LIMIT_SECONDS,
        load.duration_seconds)
    time.sleep(FAULT_DELAY_SECONDS)
    with pause_process(process_name, load.load.cluster):
        time.sleep(BRIEF_PAUSE_SECONDS)
    result = load.compare(rate, load.load.generator.wait_for_step_report())
    result.metrics["load_over_peak"] = rate / peak_rate
    return result
