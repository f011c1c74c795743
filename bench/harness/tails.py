"""The rows that compare the fleet load under a fault or an overload with a control."""

import time
from collections.abc import Callable
from contextlib import nullcontext

from .impairments import Impairment, pause_process
from .load_generator import extract_metrics
from .many_hosts import SteppedLoad, start_stepped_load
from .model import Context, Json, Measurement, Row
from .repairs import WRITE_RATE, compare_with_control, wait_until_healthy

FAULT_DELAY_SECONDS = 0.2  # After the start of a step.
OVERLOAD_FACTOR = 2
BRIEF_PAUSE_SECONDS = 0.3
BRIEF_PAUSE_LOAD_FRACTION = 0.8  # Of the closed loop's rate.
RECOVERY_LIMIT_SECONDS = 3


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


def measure_impairment(impairment: Impairment, context: Context, row: Row,
                       is_at_peak: bool = False) -> Measurement:
    rate = 0 if is_at_peak else row.load.with_write_rate(context.write_rate or WRITE_RATE).rate

    def measure(load: SteppedLoad) -> Measurement:
        control = extract_metrics(run_control(load, rate))
        impaired = extract_metrics(run_step(load, rate, context.duration_seconds, impairment))
        result = compare_with_control(control, impaired)
        result.metrics |= {
            "control_stall_ms": control["longest_stall_ms"],
            "stall_over_control_ms": impaired["longest_stall_ms"] - control["longest_stall_ms"],
            "rate_over_control": impaired["writes_per_second"] / control["writes_per_second"]}
        return result

    return measure_with_check(context, row, measure)


def measure_overload(context: Context, row: Row) -> Measurement:
    def measure(load: SteppedLoad) -> Measurement:
        peak_rate = compute_request_rate(run_control(load, 0))
        report = run_step(load, OVERLOAD_FACTOR * peak_rate, context.duration_seconds)
        return Measurement(metrics={"rate_over_peak": compute_request_rate(report) / peak_rate,
                                    "peak_requests_per_second": peak_rate})

    return measure_with_check(context, row, measure)


def measure_brief_pause(process_name: str, context: Context, row: Row) -> Measurement:
    """Compares the latency from RECOVERY_LIMIT_SECONDS after the pause with the control's."""
    def measure(load: SteppedLoad) -> Measurement:
        rate = BRIEF_PAUSE_LOAD_FRACTION * compute_request_rate(run_control(load, 0))
        control = extract_metrics(run_control(load, rate))
        load.generator.start_step(
            rate, FAULT_DELAY_SECONDS + BRIEF_PAUSE_SECONDS + RECOVERY_LIMIT_SECONDS,
            context.duration_seconds)
        time.sleep(FAULT_DELAY_SECONDS)
        with pause_process(process_name, load.cluster):
            time.sleep(BRIEF_PAUSE_SECONDS)
        return compare_with_control(control, extract_metrics(load.generator.wait_for_step_report()))

    return measure_with_check(context, row, measure)
