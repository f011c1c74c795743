"""check_deployment.py under long random sequences of overlapping faults. Needs --soak-seconds."""

import contextlib
import json
import random
import re
import shutil
import signal
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness.cluster import MIB
from harness.disks import copy_store, fill_file_system, find_blocks, flip_bits, mount_tmpfs
from harness.network import Network
from harness.processes import run_command, start_child, stop_child

pytestmark = pytest.mark.root

FUSE_NODES = ["node0", "node1"]  # The other nodes' stores are on tmpfs.
GATEWAYS = ["gateway0", "gateway1"]
ETCD_MEMBERS = ["etcd0", "etcd1", "etcd2"]
VOLUME_COUNT = 8
FUSE_VOLUME_IOPS = 500  # A rate per volume that a store on FUSE sustains.
ROUND_SECONDS = 20
CONCURRENT_FAULT_COUNT = 3
# On both sides of the timeouts of hedged reads, connections, attaches and leases.
SHORT_FAULT_SECONDS = [0.02, 0.1, 0.3, 1]
LONG_FAULT_SECONDS = [2, 3, 7, 12]
DAMAGE_PATTERN = re.compile(r".*(will be replaced|fails its checksum|conflicts with committed).*")


class FaultInjector:
    """A fault is a generator: it yields the names to lock, yields once injected, and then repairs.

    One round damages the disk of one node at most, because walbd survives the loss of only one.
    """

    def __init__(self, cluster, nodes, network, disks, directory):
        self.nodes = nodes
        self.fault_counts = Counter()
        self._cluster, self._network, self._disks = cluster, network, disks
        self._directory = directory
        self._locks = {name: threading.Lock() for name in [*cluster.list_processes(), "network"]}
        self._damaged_node = None

    def run_round(self, damage):
        self._damaged_node = random.choice(self.nodes)
        faults = [self._cut_power, self._pause, self._partition] * 3 + [
            self._stop, self._cut_power_of_role, self._reset_connections, self._slow_disks,
            self._fill_file_systems]
        if damage == "etcd":
            faults.append(self._restore_etcd_backup)
        elif damage == "disks":
            faults += [self._erase_disk, self._restore_old_disk, self._corrupt_disk,
                       self._fail_sync]
        deadline = time.monotonic() + ROUND_SECONDS
        with ThreadPoolExecutor(CONCURRENT_FAULT_COUNT) as executor:
            futures = [executor.submit(self._inject_faults, faults, deadline)
                       for _ in range(random.randint(2, CONCURRENT_FAULT_COUNT))]
        for future in futures:
            future.result()

    def save_disk(self, node):
        """Keeps a copy for `_restore_old_disk`."""
        self._cluster.pause(node)
        copy_store(self._get_backing_path(node), self._directory / f"{node}.old")
        self._cluster.resume(node)

    def _get_backing_path(self, node):
        if node in self._disks:
            return self._disks[node].backing_directory / "store.img"
        return self._cluster.get_store_path(node)

    def _is_formatted(self, node):
        return (self._get_backing_path(node).stat().st_size > 0
                and "is ready" in self._cluster.read_log(node).rpartition("formatting store")[2])

    def _inject_faults(self, faults, deadline):
        durations = random.choice([SHORT_FAULT_SECONDS, SHORT_FAULT_SECONDS + LONG_FAULT_SECONDS])
        while time.monotonic() < deadline:
            fault = random.choice(faults)
            steps = fault()
            names = next(steps)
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

    def _choose_processes(self):
        candidates = self._cluster.list_processes() + self.nodes + GATEWAYS
        return sorted(set(random.choices(candidates, k=random.choice([1, 1, 1, 2, 3]))))

    def _kill(self, names):
        self._cluster.pause(*names)
        self._cluster.check_processes()
        self._cluster.allow_exit(*names)
        for node in self._disks.keys() & names:
            pids = [self._cluster.get_pid(node)] if self._cluster.is_alive(node) else []
            self._disks[node].send_command("cut", "now", random.choice(["discard", "tear"]), *pids)
        self._cluster.kill(*names)

    def _cut_power(self, names=None, change_disk=None):
        names = names or self._choose_processes()
        yield names
        self._kill(names)
        if change_disk:
            change_disk(self._get_backing_path(*names))
            # The kernel caches the size of a FUSE file.
            run_command("stat", "--cached=never", self._cluster.get_store_path(*names))
        yield
        self._cluster.start(*names, wait=False)

    def _cut_power_of_role(self):
        prefix = random.choice(["", "node", "gateway", "etcd", "controller"])
        return self._cut_power(
            [name for name in self._cluster.list_processes() if name.startswith(prefix)])

    def _erase_disk(self):
        return self._cut_power([self._damaged_node], lambda path: path.write_bytes(b""))

    def _restore_old_disk(self):
        old_path = self._directory / f"{self._damaged_node}.old"
        return self._cut_power([self._damaged_node], lambda path: copy_store(old_path, path))

    def _corrupt_disk(self):
        def corrupt_blocks(path):
            if offsets := find_blocks(path, with_client_data=True):
                flip_bits(path, random.choices(offsets, k=100))

        return self._cut_power([self._damaged_node], corrupt_blocks)

    def _restore_etcd_backup(self):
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
        yield
        self._cluster.start(*ETCD_MEMBERS, wait=False)

    def _fail_sync(self):
        node = random.choice(FUSE_NODES)
        yield [node]
        if not self._cluster.has_become_ready(node):
            self._cluster.allow_exit(node)  # A node exits if its only disk fails while it starts.
        self._disks[node].send_command("fail", random.choice(["write", "sync"]))
        yield
        assert self._cluster.is_alive(node) or not self._cluster.has_become_ready(node), (
            f"{node} exited after it had become ready")
        self._kill([node])
        self._cluster.start(node, wait=False)

    def _stop(self):
        names = self._choose_processes()
        yield names
        self._cluster.stop(*names)
        yield
        self._cluster.start(*names, wait=False)

    def _pause(self):
        names = self._choose_processes()
        yield names
        self._cluster.pause(*names)
        yield
        self._cluster.resume(*names)

    def _partition(self):
        yield ["network"]
        hosts = self._network.list_hosts()
        hosts = random.sample(hosts, random.choice([2, 4, len(hosts), len(hosts)]))
        split_index = random.randrange(1, len(hosts))
        separate = random.choice([self._network.partition, self._network.drop_packets])
        print("  ", separate.__name__, hosts[:split_index], hosts[split_index:])
        separate(hosts[:split_index], hosts[split_index:])
        yield
        self._network.heal()

    def _reset_connections(self):
        yield ["network"]
        self._network.reset_connections(random.choice(self._network.list_hosts()), 2)
        yield
        self._network.heal()

    def _slow_disks(self):
        nodes = random.sample(FUSE_NODES, random.randint(1, len(FUSE_NODES)))
        yield nodes
        for node in nodes:
            self._disks[node].send_command("delay", random.choice([500, 5_000, 50_000]))
        yield
        for node in nodes:
            self._disks[node].send_command("delay", 0)

    def _fill_file_systems(self):
        nodes = self.nodes[len(FUSE_NODES):]
        nodes = random.sample(nodes, random.randint(1, len(nodes)))
        yield nodes
        # A node exits if its only disk has no room to be formatted.
        nodes = [node for node in nodes if self._is_formatted(node)]
        for node in nodes:
            fill_file_system(self._directory / node / "filler")
        yield
        for node in nodes:
            (self._directory / node / "filler").unlink()


def list_checked_volumes(status):
    """Omits scratch volumes: an etcd backup can restore the record of one without its replicas."""
    return [volume for volume in status["volumes"] if not volume["name"].endswith("scratch")]


def are_only_fuse_replicas_behind(status):
    nodes = {replica["node"] for volume in list_checked_volumes(status)
             for replica in volume["replicas"] if not replica["current"]}
    return bool(nodes) and nodes.issubset(FUSE_NODES)


def test_scratch_volume_without_replicas_does_not_prevent_rate_limit():
    assert are_only_fuse_replicas_behind({"volumes": [
        {"name": "check-0", "replicas": [{"node": FUSE_NODES[0], "current": False}]},
        {"name": "check-0-scratch", "replicas": [{"node": "node2", "current": False}]}]})


@pytest.fixture
def soak_seconds(request):
    return request.config.getoption("--soak-seconds") or pytest.skip("needs --soak-seconds")


@pytest.fixture
def injector(soak_seconds, new_cluster, directory, resources, mount_power_cut_fs, node_count):
    nodes = [f"node{index}" for index in range(node_count)]
    # Three nodes have no room for the replacements of all of a store's replicas.
    store_size = "640M" if node_count == 3 else "2G"
    new_cluster.configure(nodes=node_count, gateways=len(GATEWAYS), etcd_members=3, controllers=2,
                          journal_size=random.choice([4, 16, 64]) * MIB, store_size=store_size,
                          scrub_bytes_per_second="32M", scrub_interval_seconds=1,
                          resync_bytes_per_second=random.choice(["32M", "400M"]))
    for name in ("controller0", "controller1"):
        with new_cluster.edit_config(name) as config:
            config["controller"].update(node_down_timeout_seconds=5, rebalance_delay_seconds=3)
    disks = {node: mount_power_cut_fs(node) for node in FUSE_NODES}
    for node in nodes:
        mount_point = disks[node].mount_point if node in disks else resources.enter_context(
            mount_tmpfs(directory / node, 1024 * MIB))
        new_cluster.set_store_path(node, mount_point / "store.img")
    network = resources.enter_context(contextlib.closing(Network()))
    network.start_cluster(new_cluster, ("node", "gateway", "controller"))
    return FaultInjector(new_cluster, nodes, network, disks, directory)


@pytest.mark.parametrize("damage, node_count",
                         [("none", 5), ("disks", 5), ("disks", 3), ("etcd", 5)])
def test_promises_hold_under_overlapping_faults(injector, new_cluster, directory, soak_seconds,
                                                request, damage):
    def get_status():
        assert check.poll() is None, "check_deployment.py exited"
        result = cluster.run("status", "--json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {"nodes": [], "volumes": []}

    def is_healthy():
        status = get_status()
        store_states = [store["state"] for node in status["nodes"] for store in node["stores"]]
        volume_states = [volume["health"] for volume in list_checked_volumes(status)]
        return (store_states == ["up"] * len(injector.nodes)
                and volume_states == ["ok"] * VOLUME_COUNT)

    def run_on_volumes(*arguments):
        return all(cluster.run("volume", *arguments, f"check-{index}", check=False).returncode == 0
                   for index in range(VOLUME_COUNT))

    def wait_for_recovery():
        limit_time = time.monotonic() + ROUND_SECONDS
        needs_limit = False

        def is_healthy_or_needs_limit():
            nonlocal needs_limit
            needs_limit = (time.monotonic() > limit_time
                           and are_only_fuse_replicas_behind(get_status()))
            return needs_limit or is_healthy()

        cluster.wait_until(is_healthy_or_needs_limit, "the cluster has recovered under full load")
        if needs_limit:
            # A disk that is far slower than its peers stays behind while the load exceeds its rate.
            print(time.strftime("%T"), "limiting the load")
            cluster.wait_until(
                lambda: run_on_volumes("set", "--iops", FUSE_VOLUME_IOPS) and is_healthy(),
                "every volume has three current replicas")
            cluster.wait_until(lambda: run_on_volumes("set", "--iops", 0),
                               "the rate limits are removed")

    cluster = new_cluster
    print("directory:", directory)
    uris = [template.format(cluster.directory / gateway) for template in
            ("nbd+unix:///{{volume}}?socket={}/nbd.sock", "vhost-user:{}/vhost/{{volume}}.sock")
            for gateway in GATEWAYS]
    check = start_child([
        *cluster.command_prefix, sys.executable, Path(__file__).with_name("check_deployment.py"),
        "--walbd", cluster.executable, "--config", cluster.get_config_path(), "--operator",
        "--directory", directory / "histories", "--volumes", VOLUME_COUNT, "--size", "24M",
        "--duration", 10 * soak_seconds + 3600, *(f"--uri={uri}" for uri in uris)])
    request.addfinalizer(lambda: stop_child(check))
    cluster.wait_until(is_healthy, "the volumes exist")
    for node in injector.nodes:
        injector.save_disk(node)
    deadline = time.monotonic() + soak_seconds
    while time.monotonic() < deadline:
        time.sleep(3)  # Nodes publish progress beyond the saved disks.
        injector.run_round(damage)
        start_time = time.monotonic()
        wait_for_recovery()
        print(time.strftime("%T"), f"healthy after {time.monotonic() - start_time:.1f} s")
        injector.save_disk(random.choice(injector.nodes))
    print(json.dumps({"fault_counts": injector.fault_counts}), flush=True)
    if damage == "etcd":
        # A handover that reached only one replica before a restore reopens when that one answers.
        cluster.wait_until(lambda: run_on_volumes("handover", "end"), "every handover has ended")
    check.send_signal(signal.SIGUSR1)
    assert check.wait() == 0
    if damage != "disks":
        for node in injector.nodes:
            damage = DAMAGE_PATTERN.search(cluster.read_log(node))
            assert not damage, f"{node} reported damage on an intact disk: {damage[0]}"
