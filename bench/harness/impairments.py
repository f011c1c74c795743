"""Faults that last while a `with` block runs: a slow, dead or unreachable node, or a slow link."""

import ctypes
import fcntl
import os
import select
import signal
import struct
import tempfile
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import tomllib

from .cluster import NODE_NAMES, Cluster
from .model import BenchmarkError, Context, Measurement, Row, Scenario
from .processes import run_cleanup, run_command

IMPAIRED_NODE = NODE_NAMES[0]  # Cluster.get_first_store_port is its port.
DUTY_PERIOD_SECONDS = 0.02
TURN_SECONDS = 5
BLKIO_CGROUP_ROOT = Path("/sys/fs/cgroup/blkio")
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
DELAY_INTERFACE = "walbd-delay"
MAX_PACKET_SIZE = 65535

Impairment = Callable[[Cluster], AbstractContextManager[None]]


@contextmanager
def kill_node(cluster: Cluster) -> Iterator[None]:
    cluster.send_signal(IMPAIRED_NODE, signal.SIGKILL)
    yield
    cluster.run_dev_command("start", IMPAIRED_NODE)


@contextmanager
def pause_process(name: str, cluster: Cluster) -> Iterator[None]:
    cluster.send_signal(name, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.send_signal(name, signal.SIGCONT)


@contextmanager
def slow_down_nodes(speed_fraction: float, names: Sequence[str],
                    cluster: Cluster) -> Iterator[None]:
    """Lets each node in turn run for `speed_fraction` of every DUTY_PERIOD_SECONDS."""
    process_ids = cluster.get_process_ids()
    is_done = threading.Event()

    def run_duty_cycle() -> None:
        start_time = time.monotonic()
        while not is_done.is_set():
            turn = int((time.monotonic() - start_time) / TURN_SECONDS)
            process_id = process_ids[names[turn % len(names)]]
            os.kill(process_id, signal.SIGSTOP)
            time.sleep(DUTY_PERIOD_SECONDS * (1 - speed_fraction))
            os.kill(process_id, signal.SIGCONT)
            time.sleep(DUTY_PERIOD_SECONDS * speed_fraction)

    thread = threading.Thread(target=run_duty_cycle)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


@contextmanager
def limit_disk_rate(operations_per_second: int, cluster: Cluster) -> Iterator[None]:
    """Needs a store on a loop device, and the blkio controller of cgroup version 1."""
    if not os.access(BLKIO_CGROUP_ROOT, os.W_OK):
        raise BenchmarkError(f"this row needs write access to {BLKIO_CGROUP_ROOT}")
    config = tomllib.loads((cluster.directory / IMPAIRED_NODE / "walbd.toml").read_text())
    device = os.stat(config["node"]["stores"][0]["path"]).st_rdev
    process_id = cluster.get_process_ids()[IMPAIRED_NODE]
    [original_path] = [line.split(":")[2] for line in
                       Path(f"/proc/{process_id}/cgroup").read_text().split() if ":blkio:" in line]
    cgroup = Path(tempfile.mkdtemp(prefix="walbd-bench-", dir=BLKIO_CGROUP_ROOT))

    def set_limit(limit: int) -> None:
        for operation in ("read", "write"):
            (cgroup / f"blkio.throttle.{operation}_iops_device").write_text(
                f"{os.major(device)}:{os.minor(device)} {limit}")

    try:
        (cgroup / "cgroup.procs").write_text(str(process_id))
        set_limit(operations_per_second)
        yield
    finally:
        set_limit(0)
        (BLKIO_CGROUP_ROOT / original_path.lstrip("/") / "cgroup.procs").write_text(str(process_id))
        cgroup.rmdir()


def run_in_private_network(scenario: Scenario, context: Context, row: Row) -> Measurement:
    """Gives `scenario` and its processes a loopback interface of their own. It needs root."""
    def run_scenario() -> Measurement:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise BenchmarkError(
                f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}")
        run_command(["ip", "link", "set", "lo", "up"])
        return scenario(context, row)

    with open("/proc/thread-self/ns/net", "rb") as original_namespace:
        try:
            return run_scenario()
        finally:
            ctypes.CDLL(None).setns(original_namespace.fileno(), CLONE_NEWNET)


@contextmanager
def drop_packets(percent: int, cluster: Cluster) -> Iterator[None]:
    """Drops `percent` of the packets to and from the store of IMPAIRED_NODE.

    It requires run_in_private_network.
    """
    port = cluster.get_first_store_port()
    condition = f"numgen random mod 100 < {percent} " if percent < 100 else ""
    rules = "".join(f"tcp {end} {port} {condition}drop; " for end in ("sport", "dport"))
    run_command(["nft", "table inet walbd_bench { chain input { "
                 f"type filter hook input priority 0; {rules}}}; }}"])
    try:
        yield
    finally:
        run_cleanup(lambda: run_command(["nft", "delete table inet walbd_bench"]))


def forward_with_delay(descriptor: int, delay_seconds: float, is_done: threading.Event) -> None:
    """Writes each packet of a TUN device back to it, `delay_seconds` later."""
    packets: deque[tuple[float, bytes]] = deque()
    while not is_done.is_set():
        now = time.monotonic()
        while packets and packets[0][0] <= now:
            os.write(descriptor, packets.popleft()[1])
        try:
            packets.append((now + delay_seconds, os.read(descriptor, MAX_PACKET_SIZE)))
        except BlockingIOError:
            select.select([descriptor], [], [], packets[0][0] - now if packets else delay_seconds)


@contextmanager
def delay_packets(delay_seconds: float, cluster: Cluster) -> Iterator[None]:
    """Delays the packets to the store of IMPAIRED_NODE. It works in kernels without netem.

    It requires run_in_private_network.
    """
    rule = ["pref", 1, "iif", "lo", "ipproto", "tcp", "dport", cluster.get_first_store_port(),
            "table", 1]
    is_done = threading.Event()
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF,
                    struct.pack("16sH22x", DELAY_INTERFACE.encode(), IFF_TUN_WITHOUT_HEADER))
        os.set_blocking(device.fileno(), False)
        for setting in ("route_localnet", "accept_local"):
            Path(f"/proc/sys/net/ipv4/conf/{DELAY_INTERFACE}/{setting}").write_text("1")
        run_command(["ip", "link", "set", DELAY_INTERFACE, "up", "mtu", MAX_PACKET_SIZE,
                     "txqueuelen", 30_000])
        run_command(["ip", "route", "add", "127.0.0.0/8", "dev", DELAY_INTERFACE, "table", 1])
        # The rule for local addresses must follow the new one.
        run_command(["ip", "rule", "add", "pref", 2, "table", "local"])
        run_command(["ip", "rule", "delete", "pref", 0])
        thread = threading.Thread(target=forward_with_delay,
                                  args=(device.fileno(), delay_seconds, is_done))
        thread.start()
        try:
            run_command(["ip", "rule", "add", *rule])
            yield
            run_command(["ip", "rule", "delete", *rule])
        finally:
            is_done.set()
            thread.join()


@contextmanager
def limit_link_rate(bits_per_second: int) -> Iterator[None]:
    """All TCP connections share one first-in, first-out queue, as on a gateway's only link.

    It requires run_in_private_network.
    """
    run_command(["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", bits_per_second,
                 "burst", "80kb", "latency", "200ms"])
    try:
        yield
    finally:
        run_cleanup(lambda: run_command(["tc", "qdisc", "delete", "dev", "lo", "root"]))
