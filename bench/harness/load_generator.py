"""Runs `walbd bench` against a cluster or against `nbdkit null`."""

import json
import signal
import subprocess
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace
from itertools import cycle
from queue import SimpleQueue
from urllib.parse import quote

from .cluster import Cluster
from .model import MIB, BenchmarkError, Context, Json, Load
from .processes import Command, start_process, wait_until

FLOOR_DURATION_SECONDS = 2


class LoadGenerator:
    """A running `walbd bench --json`."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self.process = process
        self._reports: SimpleQueue[Json] = SimpleQueue()

    def read_reports(self) -> None:
        """Runs on its own thread until the process exits, so that stdout's pipe never fills."""
        assert self.process.stdout
        try:
            for line in self.process.stdout:
                self._reports.put(json.loads(line))
        finally:
            self._reports.put({})

    def start_step(self, rate: float, warmup_seconds: float, duration_seconds: float) -> None:
        print(rate, warmup_seconds, duration_seconds, file=self.process.stdin, flush=True)

    def wait_for_step_report(self) -> Json:
        report = self._reports.get()
        if not report or report["error"]:
            raise BenchmarkError(
                f"walbd bench exited with code {self.process.wait()}: {report.get('error')}")
        return report

    def wait_for_stage(self, stage: str) -> None:
        """Returns when a progress line of `stage` arrives."""
        assert self.process.stderr
        for line in self.process.stderr:
            if line.startswith(stage):
                return
            if line.startswith("walbd:"):
                raise BenchmarkError(line.strip())
        raise BenchmarkError(
            f"walbd bench exited with code {self.process.wait()} before the stage '{stage}'")

    def wait_for_measurement_end(self) -> None:
        assert self.process.stderr
        for line in self.process.stderr:
            if not line.startswith("measure"):
                return

    def end_measurement(self) -> None:
        self.process.send_signal(signal.SIGINT)

    def wait_for_report(self) -> Json:
        """Ends the steps, if there are any, and returns the last report."""
        assert self.process.stdin and self.process.stderr
        self.process.stdin.close()
        stderr = self.process.stderr.read()
        exit_code = self.process.wait()
        report = self._reports.get()
        if exit_code != 0:
            cause = report.get("error") or stderr.strip()[-500:]
            raise BenchmarkError(f"walbd bench exited with code {exit_code}: {cause}")
        return report


@contextmanager
def start_load(context: Context, load: Load, options: Command,
               has_steps: bool = False, cores: Sequence[int] = ()) -> Iterator[LoadGenerator]:
    """Starts the load. `options` holds the targets and whatever `load` does not specify."""
    pacing: Command = (["--steps"] if has_steps
                       else ["--rate", load.rate, "--rate-limit", load.rate_limit])
    command = [
        *(["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []),
        context.client_binary, "bench", "--json", "--overwrite", "--depth", load.depth,
        "--pattern", load.pattern, "--block-size", load.block_size,
        "--read-percent", load.read_percent, *pacing,
        "--volume-zipf", load.volume_zipf, "--burst-volumes", load.burst_volumes,
        "--threads", load.threads, *(["--vhost-user"] if load.uses_vhost_user else []), *options]
    with (ThreadPoolExecutor(1) as executor,
          start_process(command, stdin=subprocess.PIPE) as process):
        generator = LoadGenerator(process)
        executor.submit(generator.read_reports)
        yield generator


def run_load(context: Context, load: Load, options: Command) -> Json:
    with start_load(context, load, options) as generator:
        return generator.wait_for_report()


def build_volume_options(cluster: Cluster, volume_names: Sequence[str]) -> list[object]:
    """Names the volumes by URI, so that the client need not be of the cluster's build."""
    return [
        "--uri=" + cluster.run_admin_command("volume", "uri", name, "--gateway", gateway).strip()
        for name, gateway in zip(volume_names, cycle(cluster.list_gateway_names()))]


def run_on_null_server(context: Context, load: Load) -> Json:
    """Returns the report of `load` on a server that stores nothing."""
    socket_path = context.directories["tmpfs"] / "null.sock"
    pid_path = socket_path.with_suffix(".pid")
    socket_path.unlink(missing_ok=True)
    pid_path.unlink(missing_ok=True)
    command = ["nbdkit", "--foreground", "--exit-with-parent", "--unix", socket_path,
               "--pidfile", pid_path, "--threads", 1, "null", load.volume_mib * MIB]
    with start_process(command, socket_path.with_suffix(".log")):
        wait_until(pid_path.exists, 10, "nbdkit listens")
        targets = [f"--uri=nbd+unix:///{index}?socket={quote(str(socket_path))}"
                   for index in range(load.volume_count)]
        return run_load(context, replace(load, uses_vhost_user=False),
                        [*targets, "--no-verify", "--warmup", 0.5,
                         "--duration", FLOOR_DURATION_SECONDS])


def extract_metrics(report: Json) -> dict[str, float]:
    metrics = {"longest_stall_ms": report["longest_stall_ms"]}
    for operation in ("write", "read"):
        statistics = report[f"{operation}s"]
        if statistics["count"] > 0:
            metrics[f"{operation}s_per_second"] = statistics["per_second"]
            metrics[f"{operation}_mib_per_second"] = statistics["bytes_per_second"] / MIB
            for name in ("mean", "p50", "p99", "p99.5", "p99.9", "max"):
                if name in statistics["latency_ms"]:  # Release 0.3 reports no p99.5.
                    metrics[f"{operation}_{name}_ms"] = statistics["latency_ms"][name]
    return metrics
