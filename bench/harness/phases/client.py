"""Runs one host's load on a schedule that all hosts share, so that they need no connection."""

import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

from ..load_generator import LoadGenerator, start_load
from ..model import Context, Json, Load

WARMUP_SECONDS = 3
DRAIN_SECONDS = 7


@dataclass(frozen=True)
class Schedule:
    start_time: float  # Unix time.
    prefill_seconds: float  # From the start to the first step.
    step_seconds: float  # The measured part of a step.
    rates: Sequence[float]  # Requests a second of one host in each step. 0 is a closed loop.

    def get_step_start(self, index: int) -> float:
        """Returns the start of the read-back if `index` is the number of steps."""
        period_seconds = WARMUP_SECONDS + self.step_seconds + DRAIN_SECONDS
        return self.start_time + self.prefill_seconds + index * period_seconds


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0, unix_time - time.time()))


def record_stage_times(generator: LoadGenerator, stage_times: dict[str, float]) -> None:
    """Records when each stage first appears in the progress lines, until the process exits."""
    assert generator.process.stderr
    for line in generator.process.stderr:
        stage_times.setdefault(line.split()[0], time.time())


def run_schedule(context: Context, load: Load, options: Sequence[str], schedule: Schedule) -> Json:
    """A host that is late for a step runs it late: see the report's `start_time`."""
    stage_times: dict[str, float] = {}
    steps = []
    sleep_until(schedule.start_time)
    with (ThreadPoolExecutor(1) as executor,
          start_load(context, load, options, has_steps=True) as generator):
        assert generator.process.stdin
        stages = executor.submit(record_stage_times, generator, stage_times)
        for index, rate in enumerate(schedule.rates):
            sleep_until(schedule.get_step_start(index))
            with suppress(BrokenPipeError):  # The report has the error of a process that exited.
                generator.start_step(rate, WARMUP_SECONDS, schedule.step_seconds)
            if generator.process.poll() is not None:
                with suppress(BrokenPipeError):  # Closing repeats the failed write.
                    generator.process.stdin.close()
            report = generator.wait_for_step_report()
            start_time = report["start_monotonic_seconds"] + time.time() - time.monotonic()
            steps.append(report | {"rate": rate, "start_time": start_time})
        read_back_start = schedule.get_step_start(len(schedule.rates))
        sleep_until(read_back_start)
        generator.process.stdin.close()
        stages.result()
        last_report = generator.wait_for_report()
    return {"attach": [schedule.start_time, stage_times.get("prefill", stage_times["idle"])],
            "prefill": [schedule.start_time, stage_times["idle"]],
            "read-back": [read_back_start, time.time()],
            "steps": steps, "last_report": last_report}
