"""Child processes, their resource usage, and cleanup that survives signals."""

import os
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from .model import KIB, BenchmarkError

Command = Sequence[object]
TERMINATION_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
KERNEL_THREAD_FLAG = 0x200000  # PF_KTHREAD.


def install_signal_handlers() -> None:
    """Makes the first termination signal raise KeyboardInterrupt, and ignores later ones."""
    def raise_interrupt(*_: object) -> None:
        for number in TERMINATION_SIGNALS:
            signal.signal(number, lambda *_: None)
        raise KeyboardInterrupt

    for number in TERMINATION_SIGNALS:
        signal.signal(number, raise_interrupt)


def run_program(program_name: str, run: Callable[[], int]) -> int:
    """Returns the exit code: that of `run`, 2 after an error, or 130 after a signal."""
    install_signal_handlers()
    try:
        return run()
    except (BenchmarkError, OSError) as error:
        print(f"{program_name}: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        print(f"{program_name}: interrupted", file=sys.stderr)
        return 130


def run_cleanup(cleanup: Callable[[], object]) -> None:
    """Runs the idempotent `cleanup` to its end, even if the one KeyboardInterrupt arrives in it."""
    try:
        cleanup()
    except KeyboardInterrupt:
        cleanup()
        raise


@contextmanager
def restrict_cores(cores: Sequence[int]) -> Iterator[None]:
    """Restricts this thread, and the threads and processes that it starts, to `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


@contextmanager
def start_process(command: Command, log_path: Path | None = None,
                  environment: Mapping[str, str] | None = None,
                  stdin: int = subprocess.DEVNULL) -> Iterator["subprocess.Popen[str]"]:
    """Starts `command`, and kills it on exit. Output goes to `log_path`, or else to pipes."""
    with open(log_path or os.devnull, "a", encoding="utf-8") as log:
        output = log.fileno() if log_path else subprocess.PIPE
        with subprocess.Popen([str(argument) for argument in command], stdin=stdin,
                              stdout=output, stderr=output, text=True, start_new_session=True,
                              env={**os.environ, **(environment or {})}) as process:
            try:
                yield process
            finally:
                process.kill()


def collect_output(process: "subprocess.Popen[str]", timeout_seconds: float) -> str:
    """Returns the stdout of `process`, which must exit with code 0 within `timeout_seconds`."""
    assert isinstance(process.args, list)
    command_line = shlex.join(process.args)[:200]
    try:
        stdout, stderr = process.communicate(timeout=timeout_seconds)
    except subprocess.TimeoutExpired as error:
        raise BenchmarkError(f"timeout after {timeout_seconds} s: {command_line}") from error
    if process.returncode != 0:
        raise BenchmarkError(f"{(stderr or stdout).strip()[-1000:]} "
                             f"(exit code {process.returncode}: {command_line})")
    return stdout


def run_command(command: Command, timeout_seconds: float = 300) -> str:
    with start_process(command) as process:
        return collect_output(process, timeout_seconds)


def wait_until(predicate: Callable[[], bool], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timeout after {timeout_seconds} s waiting until {description}")
        time.sleep(0.05)


@dataclass(frozen=True)
class CpuSample:
    """User plus system time of all threads, by process name. It omits processes that are gone."""

    monotonic_seconds: float
    cpu_seconds: dict[str, float]

    def compute_cores_since(self, earlier: "CpuSample") -> dict[str, float]:
        elapsed_seconds = self.monotonic_seconds - earlier.monotonic_seconds
        return {name: (seconds - earlier.cpu_seconds[name]) / elapsed_seconds
                for name, seconds in self.cpu_seconds.items() if name in earlier.cpu_seconds}


def read_stat_fields(process_id: int) -> list[str] | None:
    """Returns the fields of /proc/PID/stat from the state on, or None if the process is gone."""
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None


def convert_ticks(fields: Sequence[str]) -> float:
    return sum(map(int, fields)) / os.sysconf("SC_CLK_TCK")


def sample_machine_cpu() -> CpuSample:
    """Returns the machine's `busy` and `steal` time, and that of each user process.

    `busy` minus the processes is the work of kernel threads, and of interrupts on idle cores. It
    is derived from the idle time, which the kernel measures, whereas it samples the rest.
    """
    times = os.times()
    cpu_seconds = {"reaped children": times.children_user + times.children_system}
    for name in filter(str.isdigit, os.listdir("/proc")):
        fields = read_stat_fields(int(name))
        if fields and not int(fields[6]) & KERNEL_THREAD_FLAG:
            cpu_seconds[name] = convert_ticks(fields[11:13])
    now = time.monotonic()
    _, _, _, _, idle, iowait, _, _, steal, *_ = Path("/proc/stat").read_text().split()
    busy_seconds = now * os.sysconf("SC_NPROCESSORS_ONLN") - convert_ticks([idle, iowait, steal])
    return CpuSample(now, {**cpu_seconds, "busy": busy_seconds, "steal": convert_ticks([steal])})


def sample_cpu(process_ids: Mapping[str, int]) -> CpuSample:
    cpu_seconds = {name: convert_ticks(fields[11:13]) for name, process_id in process_ids.items()
                   if (fields := read_stat_fields(process_id))}
    return CpuSample(time.monotonic(), cpu_seconds)


def read_peak_memory_bytes(process_id: int) -> int:
    """Excludes the mapped pages of a store on tmpfs, which are the device's and not the node's."""
    status = Path(f"/proc/{process_id}/status").read_text()
    peak_kib, shared_kib = (int(status.partition(field)[2].split()[0])
                            for field in ("VmHWM:", "RssShmem:"))
    return (peak_kib - shared_kib) * KIB


def read_anonymous_memory_bytes(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) * KIB


def count_tcp_connections(local_port: int) -> int:
    """Counts the established IPv4 connections that were accepted on `local_port`."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return sum(row[1].endswith(f":{local_port:04X}") and row[3] == "01" for row in rows)
