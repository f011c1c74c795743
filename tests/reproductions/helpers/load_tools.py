"""Helpers for saturation tests: `walbd bench` as a child process, and throttled disks."""
import collections
import json
import os
import subprocess
import tempfile
from pathlib import Path

import nbd
from harness import BLOCK, WALBD, note, run, wait_for

EXTENT_SIZE = 1016 * BLOCK


def write_at_offsets(handle, data, offsets, depth):
    """Writes `data` at each of `offsets`, with up to `depth` requests in flight."""
    buffer, cookies = nbd.Buffer.from_bytearray(bytearray(data)), collections.deque()

    def wait_for_replies(max_pending_count):
        while len(cookies) > max_pending_count:
            while not handle.aio_command_completed(cookies[0]):
                handle.poll(-1)
            cookies.popleft()

    for offset in offsets:
        cookies.append(handle.aio_pwrite(buffer, offset))
        wait_for_replies(depth)
    wait_for_replies(0)


def allocate_extents(cluster, volume_name, size):
    """Writes one block in each extent of the first `size` bytes."""
    handle = cluster.connect(volume_name)
    write_at_offsets(handle, b"x" * BLOCK, range(0, size, EXTENT_SIZE), 128)
    handle.shutdown()


class Bench:
    """One `walbd bench` process, which checks every read."""

    def __init__(self, cluster, label, *options):
        self.label, self.output_path = label, cluster.path(f"{label}.json")
        self.log_path = cluster.path(f"{label}.log")
        self.process = cluster.spawn(
            WALBD,
            "--config",
            cluster.path("walbd.toml"),
            "bench",
            "--json",
            *options,
            stdout=open(self.output_path, "w"),
            stderr=open(self.log_path, "w"),
        )

    def is_running(self):
        return self.process.poll() is None

    def wait_for_result(self, timeout_seconds):
        """Returns the JSON report, or {"error": ...} if there is none after `timeout_seconds`."""
        try:
            self.process.wait(timeout_seconds)
            result = json.load(open(self.output_path))
        except (subprocess.TimeoutExpired, ValueError) as error:
            result = {"error": type(error).__name__}
        if "writes" in result:
            note(
                f"{self.label}: error={result['error']} writes={result['writes']['count']} "
                f"({result['writes']['per_second']:.0f}/s) reads={result['reads']['count']} "
                f"p99={result['writes']['latency_ms']['p99']} "
                f"stall_ms={result['longest_stall_ms']} mismatches={result['mismatch_count']} "
                f"reconnects={result['reconnect_count']}"
            )
        else:
            note(f"{self.label}: {result} {open(self.log_path).read()[-600:]}")
        return result


def count_replica_conditions(cluster):
    status = cluster.status()
    conditions = collections.Counter(
        replica.get("condition", replica.get("state"))
        for volume in status["volumes"]
        for replica in volume["replicas"]
    )
    health = collections.Counter(volume["health"] for volume in status["volumes"])
    return status["health"], dict(health), dict(conditions)


def place_stores_on_loop_devices(cluster, size, names=None):
    """Edits the configuration of a stopped cluster. Returns the device number of each node."""
    device_numbers = {}
    for name in names or cluster.nodes:
        run("truncate", f"--size={size}", cluster.path(name, "disk"), check=True)
        device = cluster.loop(cluster.path(name, "disk"))
        device_numbers[name] = os.stat(device).st_rdev
        cluster.edit(name, r"path = .*\nsize = .*", f'path = "{device}"')
    return device_numbers


def create_cgroup(cluster, controller):
    """Returns the directory of a new cgroup of version 1, which is removed with `cluster`."""
    cgroup = Path(tempfile.mkdtemp(prefix="walbd-", dir=f"/sys/fs/cgroup/{controller}"))
    cluster.undo.append(lambda: wait_for(lambda: run("rmdir", cgroup).returncode == 0, 30))
    return cgroup


class ThrottledDisks:
    """Puts the stores of a stopped cluster on loop devices, whose rates a blkio cgroup limits."""

    def __init__(self, cluster, size, names=None):
        self.cluster, self.device_numbers = cluster, place_stores_on_loop_devices(
            cluster, size, names
        )
        self.cgroup = create_cgroup(cluster, "blkio")

    def set_limits(self, names=None, **limits):
        """`limits` has the keys read_iops, write_iops, read_bps or write_bps. 0 is unlimited."""
        for name in names or self.device_numbers:
            number = self.device_numbers[name]
            (self.cgroup / "cgroup.procs").write_text(str(self.cluster.pid(name)))
            for key, value in limits.items():
                rule = f"{os.major(number)}:{os.minor(number)} {value}"
                (self.cgroup / f"blkio.throttle.{key}_device").write_text(rule)


def select_volumes_of_one_shard(cluster, count, size, shard_count=8):
    """Creates volumes, and returns the names of `count` whose ids name the same shard."""
    cluster.cli(
        "volume", "create", "vm", "--count", shard_count * (count + 1), "--size", size, check=True
    )
    groups = {}
    for volume in cluster.status()["volumes"]:
        groups.setdefault(int(volume["id"], 16) % shard_count, []).append(volume["name"])
    return max(groups.values(), key=len)[:count]


def format_rates(result, windows_per_value=5):
    """Returns the writes per second of `result` over time, in thousands."""
    counts = [window["writes"] for window in result["windows"]]
    return " ".join(
        f"{sum(counts[index:index + windows_per_value]) / windows_per_value / 100:.1f}"
        for index in range(0, len(counts), windows_per_value)
    )
