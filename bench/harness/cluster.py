"""A local walbd cluster, and a record of its status over time."""

import json
import os
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import tomllib

from .machine import attach_loop_device
from .model import GIB, MIB, BenchmarkError, Context, Json, Load, Topology
from .processes import restrict_cores, run_cleanup, run_command, wait_until

NODE_NAMES = ("node0", "node1", "node2")
# A status request costs etcd CPU time, which counts as the servers'. Only plots need the fast rate.
STATUS_INTERVAL_SECONDS = 1.0
PLOTTED_STATUS_INTERVAL_SECONDS = 0.25
STORE_SIZE = 1024 * GIB  # The default of `dev up`.
# Release 0.1 lacks --connection-per-volume. It needs a loop for each volume of a gateway.
GATEWAY_THREADS_IN_RELEASE_0_1 = 50


@dataclass(frozen=True)
class StatusSample:
    monotonic_seconds: float  # Of the request.
    health: str
    stores: dict[str, Json]  # The statistics of the stores that answered, by "node0/0".
    unhealthy_volume: Json | None = None  # The status of one of them.
    duration_seconds: float = 0  # The stores answered within this time of the request.


def compute_journal_fill(store_statistics: Json) -> float:
    """Returns the fraction of the journal that is not flushed."""
    return float(store_statistics["journal_unflushed_bytes"]
                 / store_statistics["journal_size_bytes"])


class Cluster:
    def __init__(self, binary: Path, directory: Path, topology: Topology) -> None:
        self.binary = binary
        self.directory = directory
        self.topology = topology
        self.config_path = directory / "walbd.toml"
        self.volume_names: list[str] = []
        # Those that receive the load.
        self.node_names = tuple(f"node{index}" for index in range(topology.node_count))

    def is_single_node(self) -> bool:
        return len(self.node_names) == 1

    def run_dev_command(self, *arguments: object) -> None:
        run_command([self.binary, "dev", *arguments, "--dir", self.directory])

    def run_admin_command(self, *arguments: object) -> str:
        return run_command([self.binary, *arguments, "--config", self.config_path])

    def get_process_ids(self) -> dict[str, int]:
        return {path.parent.name: int(path.read_text())
                for path in sorted(self.directory.glob("*/pid"))
                if not self.is_single_node() or path.parent.name in self.node_names}

    def send_signal(self, process_name: str, signal_number: int) -> None:
        os.kill(self.get_process_ids()[process_name], signal_number)

    def list_gateway_names(self) -> list[str]:
        return [f"gateway{index}" for index in range(self.topology.gateway_count)]

    def get_first_store_port(self) -> int:
        config = tomllib.loads((self.directory / NODE_NAMES[0] / "walbd.toml").read_text())
        return int(config["node"]["stores"][0]["listen"].rpartition(":")[2])

    def create_volumes(self, load: Load) -> list[str]:
        names = [f"volume{len(self.volume_names) + index}" for index in range(load.volume_count)]
        # One at a time, so that each placement sees the earlier ones.
        for name in names:
            self.run_admin_command("volume", "create", name, "--size", load.volume_mib * MIB)
        self.volume_names += names
        return names

    def verify_volumes(self) -> None:
        """Raises BenchmarkError unless the three replicas of every volume are identical."""
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda name: self.run_admin_command("volume", "verify", name),
                              self.volume_names))

    def wait_until_flushed(self) -> None:
        wait_until(lambda: all(compute_journal_fill(store) < 0.15
                               for store in self.sample_status().stores.values()),
                   60, "the journals are flushed")

    def sample_status(self) -> StatusSample:
        request_time = time.monotonic()
        status = json.loads(self.run_admin_command("status", "--json"))
        stores = {f"{node['name']}/{index}": store["statistics"]
                  for node in status["nodes"] for index, store in enumerate(node["stores"])
                  if store["statistics"] and node["name"] in self.node_names}
        if self.is_single_node():  # The other replicas fall behind by design.
            return StatusSample(request_time, "ok" if stores else "unreachable", stores, None,
                                time.monotonic() - request_time)
        unhealthy_volumes = (volume for volume in status["volumes"] if volume["health"] != "ok")
        return StatusSample(request_time, status["health"], stores, next(unhealthy_volumes, None),
                            time.monotonic() - request_time)

    @contextmanager
    def record_status(self, is_plotted: bool = False) -> Iterator[list[StatusSample]]:
        """Yields a list to which a thread periodically appends a sample."""
        interval = PLOTTED_STATUS_INTERVAL_SECONDS if is_plotted else STATUS_INTERVAL_SECONDS
        samples: list[StatusSample] = []
        is_done = threading.Event()

        def append_samples() -> None:
            while not is_done.wait(interval):
                try:
                    samples.append(self.sample_status())
                except BenchmarkError as error:
                    samples.append(StatusSample(time.monotonic(), f"error: {error}", {}))

        thread = threading.Thread(target=append_samples)
        thread.start()
        try:
            yield samples
        finally:
            is_done.set()
            thread.join()


def set_config_value(config_path: Path, section: str, key: str, value: int) -> None:
    lines = [line for line in config_path.read_text().splitlines() if not line.startswith(key)]
    if f"[{section}]" not in lines:
        lines.append(f"[{section}]")
    lines.insert(lines.index(f"[{section}]") + 1, f"{key} = {value}")
    config_path.write_text("\n".join(lines) + "\n")


def configure_cluster(cluster: Cluster, base_port: int | None) -> None:
    topology = cluster.topology
    options = ["--gateways", topology.gateway_count, "--journal-size", topology.journal_mib * MIB,
               "--nodes", topology.node_count, *(["--base-port", base_port] if base_port else []),
               "--stores-per-node", topology.stores_per_node,
               f"--encrypt-local={str(topology.is_encrypted).lower()}"]
    if topology.store_mib:
        options += ["--store-size", topology.store_mib * MIB]
    gateway_threads = topology.gateway_threads
    if topology.has_connection_per_volume:
        if "--connection-per-volume" in run_command([cluster.binary, "dev", "up", "--help"]):
            options.append("--connection-per-volume")
        else:
            gateway_threads = GATEWAY_THREADS_IN_RELEASE_0_1
    cluster.run_dev_command("up", "--no-start", *options)
    for section, key, value in (("gateway", "threads", gateway_threads),
                                ("node", "flusher_count", topology.flusher_count),
                                *topology.settings):
        if value is not None:
            for config_path in cluster.directory.glob(f"{section}*/walbd.toml"):
                set_config_value(config_path, section, key, value)


@contextmanager
def move_store_to_loop_device(node_directory: Path) -> Iterator[None]:
    config_path = node_directory / "walbd.toml"
    with attach_loop_device(node_directory / "store0.img", STORE_SIZE) as device:
        config_path.write_text(config_path.read_text().replace('"store0.img"', f'"{device}"'))
        yield


def start_single_node_cluster(cluster: Cluster, cores: Sequence[int]) -> None:
    """The other nodes only hold idle replicas. The controller would try to repair those."""
    cluster.node_names = NODE_NAMES[:1]
    for name in ("etcd0", "controller0"):
        cluster.run_dev_command("start", name)
    with restrict_cores(cores):
        cluster.run_dev_command("start", NODE_NAMES[0])
    cluster.run_dev_command("up")
    cluster.run_dev_command("stop", "controller0")


@contextmanager
def start_cluster(context: Context, topology: Topology,
                  single_node_cores: Sequence[int] = ()) -> Iterator[Cluster]:
    """With `single_node_cores`, the first node runs on those cores, and only it is measured."""
    directory = context.directories[topology.medium] / "cluster"
    cluster = Cluster(context.server_binary, directory, topology)
    configure_cluster(cluster, context.base_port)
    with ExitStack() as exit_stack:
        if topology.medium == "loop":
            for name in NODE_NAMES:
                exit_stack.enter_context(move_store_to_loop_device(directory / name))
        exit_stack.callback(run_cleanup, lambda: cluster.run_dev_command("down"))
        if single_node_cores:
            start_single_node_cluster(cluster, single_node_cores)
        else:
            cluster.run_dev_command("up")
        yield cluster
