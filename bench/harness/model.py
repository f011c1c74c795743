"""The definitions of rows, and the results of running them."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

KIB = 1024
MIB = 1024 * KIB
GIB = 1024 * MIB
BLOCK_SIZE = 4 * KIB
DEFAULT_JOURNAL_MIB = 2048
REQUIRED_JOURNAL_WRAPS = 10
REPLICA_COUNT = 3

Json = dict[str, Any]


class BenchmarkError(Exception):
    """A run could not be completed."""


@dataclass(frozen=True)
class Load:
    """The options of `walbd bench`."""

    volume_count: int = 8
    volume_mib: int = 512
    depth: int = 32
    pattern: str = "uniform"
    block_size: int = BLOCK_SIZE
    read_percent: float = 0
    rate: float = 0
    rate_limit: float = 0
    volume_zipf: float = 0
    burst_volumes: int = 0
    threads: int = 4
    uses_vhost_user: bool = False

    def with_write_rate(self, write_rate: float) -> "Load":
        return replace(self, rate=write_rate * 100 / (100 - self.read_percent))


@dataclass(frozen=True)
class Topology:
    """A cluster on this machine."""

    medium: str = "tmpfs"  # Or "disk", or "loop" for loop devices over tmpfs.
    journal_mib: int = DEFAULT_JOURNAL_MIB
    store_mib: int | None = None  # None for the default of `dev up`.
    gateway_count: int = 1
    is_encrypted: bool = False  # Between the gateways and the stores, as on separate machines.
    has_connection_per_volume: bool = False
    # None for the server's default.
    gateway_threads: int | None = None
    flusher_count: int | None = None
    node_count: int = REPLICA_COUNT
    stores_per_node: int = 1
    settings: tuple[tuple[str, str, int], ...] = ()  # A section, a key and a value each.


@dataclass(frozen=True)
class Target:
    """Bounds on a metric. With no bound, the metric is only reported."""

    metric: str
    minimum: float | None = None
    maximum: float | None = None

    def has_bound(self) -> bool:
        return self.minimum is not None or self.maximum is not None

    def is_met(self, value: float) -> bool:
        return ((self.minimum is None or value >= self.minimum)
                and (self.maximum is None or value <= self.maximum))


@dataclass
class Measurement:
    """One run of one row on one system. It counts only if every condition is true."""

    metrics: dict[str, float] = field(default_factory=dict)
    conditions: dict[str, bool] = field(default_factory=dict)
    details: Json = field(default_factory=dict)
    error: str | None = None

    def list_failed_conditions(self) -> list[str]:
        return [name for name, is_true in self.conditions.items() if not is_true]


@dataclass(frozen=True)
class Context:
    """What a run needs besides its row."""

    server_binary: Path
    client_binary: Path
    directories: dict[str, Path]  # Empty scratch directories, by medium.
    duration_seconds: float
    warmup_seconds: float
    base_port: int | None
    is_quick: bool = False  # One prefill pass, so the journals do not wrap often enough.
    write_rate: float | None = None  # Replaces the search or the rate of a many_hosts row.
    concurrent_command: str | None = None  # A shell command that starts with the measurement.
    node_core_count: int = 6  # In the single_node rows.
    client_core_count: int | None = None


Scenario = Callable[[Context, "Row"], Measurement]


@dataclass(frozen=True)
class Row:
    """One workload and its targets. The first target is the row's main figure."""

    name: str
    title: str
    scenario: Scenario
    targets: tuple[Target, ...]
    load: Load = Load()
    topology: Topology = Topology()
    ceph_scenario: Scenario | None = None
    # Divides the sizes of the journal and of the volumes, so that ten journal wraps take seconds.
    size_divisor: int = 4

    def shrink(self, size_divisor: int, max_volume_count: int | None = None) -> "Row":
        volume_count = min(self.load.volume_count, max_volume_count or self.load.volume_count)
        return replace(
            self,
            load=replace(self.load, volume_count=volume_count,
                         volume_mib=max(1, self.load.volume_mib // size_divisor)),
            topology=replace(self.topology, journal_mib=self.topology.journal_mib // size_divisor,
                             gateway_count=min(self.topology.gateway_count, volume_count)))


@dataclass
class RowResult:
    """The repeated measurements of a row, by the label of the system."""

    row: Row
    measurements: dict[str, list[Measurement]] = field(default_factory=dict)
