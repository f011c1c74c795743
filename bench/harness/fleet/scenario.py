"""The steps of bench/fleet. Each adds its metrics and conditions to one Measurement."""

import json
import os
import signal
import statistics
import sys
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

from ..cluster import Cluster
from ..model import Context, Json, Measurement
from ..processes import wait_until
from .clients import ClientReports, start_clients
from .usage import (measure_memory, measure_rates, read_cpu_seconds, read_etcd_counters,
                    sum_by_kind)

VOLUME_SIZE = "100G"
MAX_CREATED_COUNT = 100_000  # By one command.
COMMAND_REPEAT_COUNT = 3
MAX_REPEATED_SECONDS = 3
IDLE_REQUESTS_PER_SECOND = 1e-6  # The load generator takes 0 to mean no limit.
# The pace of an idle controller. The idle measurement includes one survey of up to 40,000 volumes.
SURVEYED_VOLUMES_PER_SECOND = 1000
MAX_IDLE_SECONDS = 40
LOW_RATE_DIVISOR = 4
SETTLE_FRACTION = 0.5  # Of the duration of a measurement, before it.
RECOVERY_TIMEOUT_SECONDS = 600
OUTAGE_STALL_MS = 1000  # A request that waited this long waited for the restart.
VERIFIED_VOLUME_COUNT = 32


@dataclass(frozen=True)
class FleetSize:
    node_count: int
    nodes_per_rack: int
    volume_count: int
    attached_count: int
    gateway_count: int
    requests_per_second: float


class FleetScenario:
    """Measures a cluster that is running and has no volumes."""

    def __init__(self, context: Context, cluster: Cluster, size: FleetSize,
                 measurement: Measurement) -> None:
        self.context = context
        self.cluster = cluster
        self.size = size
        self.metrics = measurement.metrics
        self.conditions = measurement.conditions
        self.start_time = time.monotonic()
        self.intervals: dict[str, tuple[float, float]] = {}  # Monotonic times, by step.

    def run(self) -> None:
        self.measure_usage("empty")
        self.create_volumes()
        self.measure_idle_clients()
        with self.run_verified_load(self.size.requests_per_second / LOW_RATE_DIVISOR, ["low_load"]):
            self.measure_usage("low_load")
        steps = ["load", "node_down", "node_recovery", "rack_down", "rack_recovery"]
        with self.run_verified_load(self.size.requests_per_second, steps) as results:
            self.measure_usage("load")
            self.measure_status("load")
            self.measure_status_beside_paused_node()
            self.measure_outage("node", [self.size.node_count - 1])
            self.measure_outage("rack", range(self.size.nodes_per_rack))
            self.restart_cluster()
        self.add_restart_time(results[0])
        with self.record_step("verify"):
            self.cluster.volume_names = self.cluster.volume_names[:VERIFIED_VOLUME_COUNT]
            self.cluster.verify_volumes()
        self.conditions["busiest_replicas_identical"] = True

    @contextmanager
    def record_step(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        print(f"{start_time - self.start_time:6.1f} s  {name}", file=sys.stderr, flush=True)
        yield
        self.intervals[name] = (start_time, time.monotonic())

    @contextmanager
    def time_step(self, name: str) -> Iterator[None]:
        with self.record_step(name):
            yield
        self.metrics[f"{name}_seconds"] = self.intervals[name][1] - self.intervals[name][0]

    @contextmanager
    def count_etcd_requests(self, name: str) -> Iterator[None]:
        first_count = read_etcd_counters(self.cluster)["requests"]
        yield
        last_count = read_etcd_counters(self.cluster)["requests"]
        self.metrics[f"{name}_etcd_requests"] = last_count - first_count

    @contextmanager
    def count_cpu_time(self, name: str) -> Iterator[None]:
        first_seconds = read_cpu_seconds(self.cluster)
        yield
        self.metrics |= sum_by_kind(name, "cpu_seconds", {
            process: seconds - first_seconds.get(process, 0)
            for process, seconds in read_cpu_seconds(self.cluster).items()})

    @contextmanager
    def run_verified_load(self, requests_per_second: float,
                          steps: Sequence[str]) -> Iterator[list[ClientReports]]:
        """Runs a load, and adds what its clients saw in `steps`. Yields a list for its reports."""
        results: list[ClientReports] = []
        with start_clients(self.context, self.cluster, requests_per_second,
                           ["--prefill", "--read-back"]) as clients:
            with self.record_step("prefill"):
                clients.wait_for_stage("measure")
            yield results
            with self.record_step("read_back"):
                results.append(reports := clients.finish())
        self.conditions[f"{steps[0]}_reads_verified"] = (
            reports.sum_field("verified_block_count") >= self.size.attached_count
            and reports.sum_field("unverified_block_count") == 0)
        for step in steps:
            start_time, end_time = self.intervals[step]
            windows = reports.list_windows(start_time, end_time)
            self.metrics[f"{step}_stall_ms"] = max(
                (window.longest_stall_ms for window in windows), default=0)
            self.metrics[f"{step}_requests_per_second"] = (
                sum(window.request_count for window in windows) / (end_time - start_time))

    def read_status(self) -> Json:
        status: Json = json.loads(self.cluster.run_admin_command("status", "--json"))
        return status

    def is_healthy_and_attached(self) -> bool:
        status = self.read_status()
        attached_count = sum(volume["owner"] is not None for volume in status["volumes"])
        return bool(status["health"] == "ok" and attached_count == self.size.attached_count)

    def wait_until_healthy(self) -> None:
        wait_until(self.is_healthy_and_attached, RECOVERY_TIMEOUT_SECONDS,
                   "every volume is attached and has three current replicas")

    def measure_usage(self, name: str, min_duration_seconds: float = 0) -> None:
        time.sleep(SETTLE_FRACTION * self.context.duration_seconds)
        with self.record_step(name):
            self.metrics |= measure_rates(
                self.cluster, name, max(self.context.duration_seconds, min_duration_seconds))
        self.metrics |= measure_memory(self.cluster, name)

    def time_command(self, name: str, command: Sequence[str]) -> None:
        durations: list[float] = []
        while len(durations) < COMMAND_REPEAT_COUNT and sum(durations) < MAX_REPEATED_SECONDS:
            start_time = time.monotonic()
            self.cluster.run_admin_command(*command)
            durations.append(time.monotonic() - start_time)
        self.metrics[f"{name}_seconds"] = statistics.median(durations)

    def measure_status(self, prefix: str) -> None:
        self.time_command(f"{prefix}_status", ["status"])
        self.time_command(f"{prefix}_status_json", ["status", "--json"])

    def create_volumes(self) -> None:
        with (self.count_etcd_requests("create"), self.count_cpu_time("create"),
              self.time_step("create")):
            for first in range(0, self.size.volume_count, MAX_CREATED_COUNT):
                count = min(MAX_CREATED_COUNT, self.size.volume_count - first)
                self.cluster.run_admin_command("volume", "create", f"vm{first}", "--size",
                                               VOLUME_SIZE, "--count", count)
                self.cluster.volume_names += [f"vm{first}-{index}" for index in range(count)]
        del self.cluster.volume_names[self.size.attached_count:]
        status = self.read_status()
        racks = {node["name"]: node["rack"] for node in status["nodes"]}
        placements = [[replica["node"] for replica in volume["replicas"]]
                      for volume in status["volumes"]]
        replica_counts = Counter(name for names in placements for name in names)
        mean_count = replica_counts.total() / len(racks)
        self.metrics["replica_imbalance_percent"] = max(
            100 * abs(replica_counts[name] - mean_count) / mean_count for name in racks)
        self.conditions["all_created"] = len(placements) == self.size.volume_count
        self.conditions["replicas_in_three_racks"] = all(
            len({racks[name] for name in names}) == 3 for names in placements)

    def measure_idle_clients(self) -> None:
        with ExitStack() as stack:
            with (self.count_etcd_requests("attach"), self.count_cpu_time("attach"),
                  self.time_step("attach")):
                clients = stack.enter_context(
                    start_clients(self.context, self.cluster, IDLE_REQUESTS_PER_SECOND))
                clients.wait_for_stage("measure")
            self.measure_usage("idle", min(self.size.volume_count / SURVEYED_VOLUMES_PER_SECOND,
                                           MAX_IDLE_SECONDS))
            self.measure_status("idle")
            self.time_command("volume_info", ["volume", "info", self.cluster.volume_names[0]])
            self.conditions["healthy_when_attached"] = self.is_healthy_and_attached()
            clients.finish()

    def measure_status_beside_paused_node(self) -> None:
        """Unlike a killed process, a paused one and a dead machine refuse no connection."""
        self.cluster.send_signal("node0", signal.SIGSTOP)
        try:
            self.time_command("paused_status", ["status"])
        finally:
            self.cluster.send_signal("node0", signal.SIGCONT)
        self.wait_until_healthy()

    def kill_processes(self, names: Sequence[str]) -> None:
        process_ids = self.cluster.get_process_ids()
        for name in names:
            os.kill(process_ids[name], signal.SIGKILL)

    def measure_outage(self, name: str, node_indexes: Sequence[int]) -> None:
        with self.record_step(f"{name}_down"):
            self.kill_processes([f"node{index}" for index in node_indexes])
            time.sleep(self.context.duration_seconds)
        self.time_command(f"{name}_down_status", ["status"])
        self.conditions[f"degraded_while_{name}_down"] = self.read_status()["health"] == "degraded"
        with self.time_step(f"{name}_recovery"):
            self.cluster.run_dev_command("up")
            self.wait_until_healthy()

    def restart_cluster(self) -> None:
        """Kills every server, etcd included. The clients reconnect."""
        with self.count_cpu_time("restart"), self.time_step("restart_healthy"):
            with self.time_step("restart_ready"):
                self.kill_processes(list(self.cluster.get_process_ids()))
                self.cluster.run_dev_command("up")
            self.wait_until_healthy()
        time.sleep(SETTLE_FRACTION * self.context.duration_seconds)
        self.metrics |= measure_memory(self.cluster, "restarted")

    def add_restart_time(self, reports: ClientReports) -> None:
        kill_time = self.intervals["restart_healthy"][0]
        windows = reports.list_windows(kill_time, self.intervals["read_back"][1])
        self.metrics["restart_serving_seconds"] = max(
            (window.end_monotonic_seconds - kill_time for window in windows
             if window.longest_stall_ms >= OUTAGE_STALL_MS),
            default=self.metrics["restart_ready_seconds"])
        self.conditions["one_reconnect_per_volume"] = (
            reports.sum_field("reconnect_count") == self.size.attached_count)
