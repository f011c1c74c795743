"""The clients of a fleet: one `walbd bench` per gateway, because each volume takes a descriptor."""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass

from ..cluster import Cluster
from ..load_generator import LoadGenerator, start_load
from ..model import KIB, Context, Json, Load
from ..processes import Command

SPAN_BYTES = 32 * KIB  # The prefix of each volume that is written and checked.
REQUEST_TIMEOUT_SECONDS = 300


@dataclass(frozen=True)
class Window:
    """The requests of one load generator that completed in one window of its report."""

    start_monotonic_seconds: float
    end_monotonic_seconds: float
    request_count: int
    longest_stall_ms: float


@dataclass(frozen=True)
class ClientReports:
    reports: list[Json]

    def sum_field(self, name: str) -> int:
        return sum(report[name] for report in self.reports)

    def list_windows(self, start_seconds: float, end_seconds: float) -> list[Window]:
        """Returns the windows that end between two monotonic times."""
        windows = []
        for report in self.reports:
            window_seconds = report["window_ms"] / 1000
            for index, window in enumerate(report["windows"]):
                start = report["start_monotonic_seconds"] + index * window_seconds
                if start_seconds < start + window_seconds <= end_seconds:
                    windows.append(Window(start, start + window_seconds,
                                          window["reads"] + window["writes"],
                                          window["longest_stall_ms"]))
        return windows


@dataclass(frozen=True)
class Clients:
    generators: list[LoadGenerator]

    def wait_for_stage(self, stage: str) -> None:
        for generator in self.generators:
            generator.wait_for_stage(stage)

    def finish(self) -> ClientReports:
        """Ends the measurement. Raises BenchmarkError after any NBD error, mismatch or timeout."""
        for generator in self.generators:
            generator.end_measurement()
        return ClientReports([generator.wait_for_report() for generator in self.generators])


@contextmanager
def start_clients(context: Context, cluster: Cluster, requests_per_second: float,
                  options: Command = ()) -> Iterator[Clients]:
    """Attaches every volume. The gateways get equal shares of the volumes and of the rate."""
    gateway_names = cluster.list_gateway_names()
    load = Load(depth=8, read_percent=30, volume_zipf=1, threads=1,
                rate=requests_per_second / len(gateway_names))
    common_options = [*options, "--span", SPAN_BYTES, "--poll-us", 0, "--warmup", 0,
                      "--duration", 3600, "--timeout", REQUEST_TIMEOUT_SECONDS]
    target_lists = [build_targets(cluster, name, cluster.volume_names[index::len(gateway_names)])
                    for index, name in enumerate(gateway_names)]
    with ExitStack() as stack:
        yield Clients([stack.enter_context(start_load(context, load, [*common_options, *targets]))
                       for targets in target_lists])


def build_targets(cluster: Cluster, gateway_name: str, volume_names: Sequence[str]) -> list[str]:
    """Returns URIs, so that the clients, like virtual machines, send nothing to etcd."""
    uri = cluster.run_admin_command("volume", "uri", volume_names[0], "--gateway", gateway_name)
    return ["--uri=" + uri.strip().replace(f"/{volume_names[0]}", f"/{name}", 1)
            for name in volume_names]
