"""Random overlapping faults of processes, disks and the network."""

import contextlib
import os
import random
import re
import shutil
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterator

from .access import issue_confined_gateways
from .cluster import MIB, Cluster
from .disks import (PowerCutFileSystem, copy_store, fill_file_system, find_blocks, flip_bits,
                    mount_tmpfs)
from .network import Network
from .processes import run_command

GATEWAYS = ["gateway0", "gateway1"]
ETCD_MEMBERS = ["etcd0", "etcd1", "etcd2"]
ROUND_SECONDS = 20
CONCURRENT_FAULT_COUNT = 3
# On both sides of the timeouts of hedged reads, connections, attaches and leases.
SHORT_FAULT_SECONDS = [0.02, 0.1, 0.3, 1]
LONG_FAULT_SECONDS: list[float] = [2, 3, 7, 12]
DAMAGE_PATTERN = re.compile(r".*(will be replaced|fails its checksum|conflicts with committed).*")

Fault = Iterator[list[str] | None]


class FaultInjector:
    """A fault is a generator: it yields the names to lock, yields once injected, and then repairs.

    One round damages the disk of one node at most, because walbd survives the loss of only one.
    """

    def __init__(self, cluster: Cluster, nodes: list[str], network: Network,
                 disks: dict[str, PowerCutFileSystem], directory: Path) -> None:
        self.nodes = nodes
        self.fault_counts: Counter[str] = Counter()
        self._cluster, self._network, self._disks = cluster, network, disks
        self._directory = directory
        self._locks = {name: threading.Lock() for name in [*cluster.list_processes(), "network"]}
        self._damaged_node = ""

    def run_round(self, damage: str, seconds: float = ROUND_SECONDS,
                  is_light: bool = False) -> None:
        """A light round has one short fault at a time, so that most commands can succeed."""
        self._damaged_node = random.choice(self.nodes)
        faults: list[Callable[[], Fault]] = [self._cut_power, self._pause, self._partition]
        faults = faults * 3 + [self._stop, self._cut_power_of_role, self._reset_connections,
                               self._restart_gateway_in_place]
        if not is_light:
            faults.append(self._fill_file_systems)
        if self._disks:
            faults.append(self._slow_disks)
        if damage == "etcd":
            faults.append(self._restore_etcd_backup)
        elif damage == "disks":
            faults += [self._erase_disk, self._restore_old_disk, self._corrupt_disk]
            if self._disks:
                faults.append(self._fail_sync)
        deadline = time.monotonic() + seconds
        thread_count = 1 if is_light else random.randint(2, CONCURRENT_FAULT_COUNT)
        with ThreadPoolExecutor(thread_count) as executor:
            futures = [executor.submit(self._inject_faults, faults, deadline, is_light)
                       for _ in range(thread_count)]
        for future in futures:
            future.result()

    def save_disk(self, node: str) -> None:
        """Keeps a copy for `_restore_old_disk`."""
        self._cluster.pause(node)
        copy_store(self._get_backing_path(node), self._directory / f"{node}.old")
        self._cluster.resume(node)

    def assert_no_damage_reports(self) -> None:
        for node in self.nodes:
            report = DAMAGE_PATTERN.search(self._cluster.read_log(node))
            assert not report, f"{node} reported damage on an intact disk: {report[0]}"

    def _get_backing_path(self, node: str) -> Path:
        if node in self._disks:
            return self._disks[node].backing_directory / "store.img"
        return self._cluster.get_store_path(node)

    def _is_formatted(self, node: str) -> bool:
        return (self._get_backing_path(node).stat().st_size > 0
                and "is ready" in self._cluster.read_log(node).rpartition("formatting store")[2])

    def _inject_faults(self, faults: list[Callable[[], Fault]], deadline: float,
                       is_light: bool) -> None:
        durations = SHORT_FAULT_SECONDS
        if not is_light:
            durations = random.choice([durations, durations + LONG_FAULT_SECONDS])
        while time.monotonic() < deadline:
            fault = random.choice(faults)
            steps = fault()
            names = next(steps) or []
            with contextlib.ExitStack() as stack:
                for name in names:
                    if not self._locks[name].acquire(blocking=False):
                        break
                    stack.callback(self._locks[name].release)
                else:
                    seconds = random.choice(durations)
                    print(time.strftime("%T"), fault.__name__, *names, seconds, flush=True)
                    self.fault_counts[fault.__name__.lstrip("_")] += 1
                    next(steps)
                    time.sleep(seconds)
                    next(steps, None)
            time.sleep(random.uniform(0, 1))

    def _choose_processes(self) -> list[str]:
        candidates = self._cluster.list_processes() + self.nodes + GATEWAYS
        return sorted(set(random.choices(candidates, k=random.choice([1, 1, 1, 2, 3]))))

    def _kill(self, names: list[str]) -> None:
        self._cluster.pause(*names)
        self._cluster.check_processes()
        self._cluster.allow_exit(*names)
        for node in self._disks.keys() & names:
            pids = [self._cluster.get_pid(node)] if self._cluster.is_alive(node) else []
            self._disks[node].send_command("cut", "now", random.choice(["discard", "tear"]), *pids)
        self._cluster.kill(*names)

    def _cut_power(self, names: list[str] | None = None,
                   change_disk: Callable[[Path], object] | None = None) -> Fault:
        names = names or self._choose_processes()
        yield names
        self._kill(names)
        if change_disk:
            change_disk(self._get_backing_path(*names))
            # The kernel caches the size of a FUSE file.
            run_command("stat", "--cached=never", self._cluster.get_store_path(*names))
        yield None
        self._cluster.start(*names, wait=False)

    def _cut_power_of_role(self) -> Fault:
        prefix = random.choice(["", "node", "gateway", "etcd", "controller"])
        return self._cut_power(
            [name for name in self._cluster.list_processes() if name.startswith(prefix)])

    def _erase_disk(self) -> Fault:
        return self._cut_power([self._damaged_node], lambda path: path.write_bytes(b""))

    def _restore_old_disk(self) -> Fault:
        old_path = self._directory / f"{self._damaged_node}.old"
        return self._cut_power([self._damaged_node], lambda path: copy_store(old_path, path))

    def _corrupt_disk(self) -> Fault:
        def corrupt_blocks(path: Path) -> None:
            if offsets := find_blocks(path, with_client_data=True):
                flip_bits(path, random.choices(offsets, k=100))

        return self._cut_power([self._damaged_node], corrupt_blocks)

    def _restore_etcd_backup(self) -> Fault:
        """Takes a backup if there is none."""
        yield ETCD_MEMBERS
        self._kill(ETCD_MEMBERS)
        for name in ETCD_MEMBERS:
            data, backup = self._cluster.directory / name / "data", self._directory / name
            if backup.exists():
                shutil.rmtree(data)
                backup.rename(data)
            else:
                shutil.copytree(data, backup)
        yield None
        self._cluster.start(*ETCD_MEMBERS, wait=False)

    def _fail_sync(self) -> Fault:
        node = random.choice(list(self._disks))
        yield [node]
        if not self._cluster.has_become_ready(node):
            self._cluster.allow_exit(node)  # A node exits if its only disk fails while it starts.
        self._disks[node].send_command("fail", random.choice(["write", "sync"]))
        yield None
        assert self._cluster.is_alive(node) or not self._cluster.has_become_ready(node), (
            f"{node} exited after it had become ready")
        self._kill([node])
        self._cluster.start(node, wait=False)

    def _stop(self) -> Fault:
        names = self._choose_processes()
        yield names
        self._cluster.stop(*names)
        yield None
        self._cluster.start(*names, wait=False)

    def _pause(self) -> Fault:
        names = self._choose_processes()
        yield names
        self._cluster.pause(*names)
        yield None
        self._cluster.resume(*names)

    def _restart_gateway_in_place(self) -> Fault:
        gateway = random.choice(GATEWAYS)
        yield [gateway]
        if self._cluster.has_become_ready(gateway):  # SIGUSR2 ends a process that has no handler.
            os.kill(self._cluster.get_pid(gateway), signal.SIGUSR2)
        yield None

    def _partition(self) -> Fault:
        yield ["network"]
        hosts = self._network.list_hosts()
        hosts = random.sample(hosts, random.choice([2, 4, len(hosts), len(hosts)]))
        split_index = random.randrange(1, len(hosts))
        methods: list[Callable[..., None]] = [self._network.partition, self._network.drop_packets]
        separate = random.choice(methods)
        print("  ", separate.__name__, hosts[:split_index], hosts[split_index:])
        separate(hosts[:split_index], hosts[split_index:])
        yield None
        self._network.heal()

    def _reset_connections(self) -> Fault:
        yield ["network"]
        self._network.reset_connections(random.choice(self._network.list_hosts()), 2)
        yield None
        self._network.heal()

    def _slow_disks(self) -> Fault:
        nodes = random.sample(list(self._disks), random.randint(1, len(self._disks)))
        yield nodes
        for node in nodes:
            self._disks[node].send_command("delay", random.choice([500, 5_000, 50_000]))
        yield None
        for node in nodes:
            self._disks[node].send_command("delay", 0)

    def _fill_file_systems(self) -> Fault:
        nodes = [node for node in self.nodes if node not in self._disks]
        nodes = random.sample(nodes, random.randint(1, len(nodes)))
        yield nodes
        # A node exits if its only disk has no room to be formatted.
        nodes = [node for node in nodes if self._is_formatted(node)]
        for node in nodes:
            fill_file_system(self._directory / node / "filler")
        yield None
        for node in nodes:
            (self._directory / node / "filler").unlink()


def start_cluster_with_injector(cluster: Cluster, directory: Path, resources: contextlib.ExitStack,
                                disks: dict[str, PowerCutFileSystem],
                                are_gateways_confined: bool = False,
                                **options: Any) -> FaultInjector:
    """`options` are those of Cluster.configure. A node that is not in `disks` gets a tmpfs."""
    cluster.configure(gateways=len(GATEWAYS), etcd_members=len(ETCD_MEMBERS), controllers=2,
                      scrub_bytes_per_second="32M", scrub_interval_seconds=1,
                      resync_bytes_per_second=random.choice(["32M", "400M"]), **options)
    if are_gateways_confined:
        issue_confined_gateways(cluster)
    for name in ("controller0", "controller1"):
        with cluster.edit_config(name) as config:
            config["controller"].update(node_down_timeout_seconds=5, rebalance_delay_seconds=3)
    nodes = [name for name in cluster.list_processes() if name.startswith("node")]
    for node in nodes:
        mount_point = disks[node].mount_point if node in disks else resources.enter_context(
            mount_tmpfs(directory / node, 1024 * MIB))
        cluster.set_store_path(node, mount_point / "store.img")
    network = resources.enter_context(contextlib.closing(Network()))
    network.start_cluster(cluster, ("node", "gateway", "controller"))
    return FaultInjector(cluster, nodes, network, disks, directory)
