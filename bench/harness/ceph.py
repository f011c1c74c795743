"""Ceph RBD from Debian's packages, on loopback: one monitor, one manager and three OSDs."""

import json
import socket
import subprocess
import time
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from . import fio
from .faults import LEAD_SECONDS, Fault
from .model import MIB, Context, Load, Measurement, Row
from .processes import run_command, start_process, wait_until
from .steady_state import add_cpu_metrics

PROGRAMS = ("ceph", "ceph-mon", "ceph-mgr", "ceph-osd", "monmaptool", "rbd")
OSD_COUNT = 3
OSD_OVERHEAD_MIB = 3072  # BlueStore's metadata, and the margin below its full ratio.
PLACEMENT_GROUP_COUNT = 128
RETURN_SECONDS = 15  # Of load after a fault ends.
# Their in-memory debug logs cost CPU on the I/O path.
LOG_SUBSYSTEMS = ("asok auth bdev bluefs bluestore buffer context crush filer finisher "
                  "heartbeatmap journal lockdep mgr mgrc mon monc ms objclass objecter optracker "
                  "osd paxos perfcounter rados rbd rocksdb throttle timer tp").split()


def build_settings(directory: Path, cluster_id: str, base_port: int | None,
                   monitor_port: int) -> dict[str, object]:
    settings: dict[str, object] = {
        "fsid": cluster_id,
        "mon_host": f"v2:127.0.0.1:{monitor_port}",
        "ms_bind_msgr1": "false",
        "rbd_cache": "false",
        "osd_pool_default_size": 3,
        "osd_pool_default_min_size": 2,
        "osd_pool_default_pg_autoscale_mode": "off",
        # All OSDs share one host, so placement and failure reports are per OSD.
        "osd_crush_chooseleaf_type": 0,
        "mon_osd_reporter_subtree_level": "osd",
        "mon_data_avail_crit": 1,
        "mon_data_avail_warn": 1,
        "mgr_initial_modules": "iostat",
        "osd_enable_op_tracker": "false",
        # The SSD defaults, even if a virtual disk reports that it is rotational.
        "bluestore_debug_enforce_settings": "ssd",
        "osd_op_num_shards": 8,
        "osd_op_num_threads_per_shard": 2,
        "osd_recovery_sleep_hdd": 0,
        "run_dir": directory,
        "crash_dir": directory,
        "log_file": directory / "$name.log",
        "mon_cluster_log_file": directory / "cluster.log"}
    settings |= {f"{network}_addr": "127.0.0.1" for network in ("public", "cluster")}
    settings |= {f"auth_{role}_required": "none" for role in ("cluster", "service", "client")}
    settings |= {f"{daemon}_data": directory / "$name" for daemon in ("mon", "mgr", "osd")}
    settings |= {f"debug_{subsystem}": "0/0" for subsystem in LOG_SUBSYSTEMS}
    if base_port:
        settings |= {"ms_bind_port_min": base_port + 1, "ms_bind_port_max": base_port + 99}
    return settings


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


class CephCluster:
    """The daemons run in the foreground, and `exit_stack` kills them."""

    def __init__(self, directory: Path, exit_stack: ExitStack) -> None:
        self.directory = directory
        self.config_path = directory / "ceph.conf"
        self.daemons: dict[str, "subprocess.Popen[str]"] = {}
        self._exit_stack = exit_stack

    def run_tool(self, program: str, *arguments: object) -> str:
        return run_command([program, "--conf", self.config_path, *arguments])

    def start_daemon(self, name: str) -> None:
        kind, _, daemon_id = name.partition(".")
        # Upstream builds link tcmalloc. Debian's does not, and is slower without it.
        environment = {"CEPH_CONF": str(self.config_path),
                       "LD_PRELOAD": "libtcmalloc_minimal.so.4" if kind == "osd" else ""}
        self.daemons[name] = self._exit_stack.enter_context(start_process(
            [f"ceph-{kind}", "--foreground", "--id", daemon_id], self.directory / f"{name}.out",
            environment))

    def start_monitor(self, base_port: int | None) -> None:
        cluster_id, port = str(uuid.uuid4()), base_port or find_free_port()
        settings = build_settings(self.directory, cluster_id, base_port, port)
        self.config_path.write_text(
            "[global]\n" + "".join(f"{key} = {value}\n" for key, value in settings.items()))
        map_path = self.directory / "monmap"
        self.run_tool("monmaptool", "--create", "--fsid", cluster_id,
                      "--addv", "a", f"[v2:127.0.0.1:{port}]", map_path)
        self.run_tool("ceph-mon", "--id", "a", "--mkfs", "--monmap", map_path)
        self.start_daemon("mon.a")
        (self.directory / "mgr.a").mkdir()
        self.start_daemon("mgr.a")

    def format_osd(self, index: int, size_mib: int) -> None:
        osd_id, directory = uuid.uuid4(), self.directory / f"osd.{index}"
        directory.mkdir()
        # Written in full, because the first write to an extent commits the file system's journal.
        run_command(["dd", "if=/dev/zero", f"of={directory / 'block'}", "bs=4M",
                     f"count={size_mib // 4}", "oflag=direct", "conv=fsync"])
        self.run_tool("ceph", "osd", "new", osd_id, index)
        self.run_tool("ceph-osd", "--id", index, "--mkfs", "--osd-uuid", osd_id)

    def create_pool(self) -> None:
        for flag in ("noscrub", "nodeep-scrub"):
            self.run_tool("ceph", "osd", "set", flag)
        self.run_tool("ceph", "osd", "pool", "create", "rbd", PLACEMENT_GROUP_COUNT)
        self.run_tool("rbd", "pool", "init", "rbd")
        wait_until(self.is_clean, 120, "Ceph's placement groups are clean")

    def is_clean(self) -> bool:
        listing = json.loads(self.run_tool("ceph", "pg", "ls-by-pool", "rbd", "--format", "json"))
        states = [group["state"] for group in listing.get("pg_stats", [])]
        return states == ["active+clean"] * PLACEMENT_GROUP_COUNT

    def create_images(self, load: Load) -> list[fio.Job]:
        """Creates and prefills one image per volume. Returns fio's engine options for each."""
        engines: list[fio.Job] = []
        for index in range(load.volume_count):
            self.run_tool("rbd", "create", f"image{index}", "--size", load.volume_mib)
            engines.append({"ioengine": "rbd", "pool": "rbd", "rbdname": f"image{index}"})
        fio.run_fio([{**engine, "rw": "write", "bs": 4 * MIB, "iodepth": 4, "refill_buffers": 1}
                     for engine in engines], environment=self.get_environment())
        return engines

    def get_environment(self) -> dict[str, str]:
        return {"CEPH_CONF": str(self.config_path)}


@contextmanager
def start_ceph(context: Context, row: Row) -> Iterator[CephCluster]:
    directory = context.directories[row.topology.medium] / "ceph"
    directory.mkdir()
    size_mib = row.load.volume_count * row.load.volume_mib + OSD_OVERHEAD_MIB
    with ExitStack() as exit_stack:
        cluster = CephCluster(directory, exit_stack)
        cluster.start_monitor(context.base_port)
        with ThreadPoolExecutor(OSD_COUNT) as executor:
            list(executor.map(lambda index: cluster.format_osd(index, size_mib), range(OSD_COUNT)))
        for index in range(OSD_COUNT):
            cluster.start_daemon(f"osd.{index}")
        cluster.create_pool()
        yield cluster


def measure_steady_load(context: Context, row: Row) -> Measurement:
    with start_ceph(context, row) as cluster:
        process_ids = {name: daemon.pid for name, daemon in cluster.daemons.items()}
        metrics, cores = fio.run_client(context, row.load, cluster.create_images(row.load),
                                        process_ids, cluster.get_environment())
        measurement = Measurement(metrics, {"replicas_current": cluster.is_clean()})
    add_cpu_metrics(measurement, cores, process_ids)
    return measurement


def measure_fault(fault: Fault, context: Context, row: Row) -> Measurement:
    """Reports the longest latency as the stall, which fio does not measure."""
    with start_ceph(context, row) as cluster:
        def inject_fault() -> None:
            time.sleep(context.warmup_seconds + 2 * LEAD_SECONDS)
            fault.inject(cluster.daemons["osd.1"].send_signal, fault.duration_seconds)
            if fault.needs_restart:
                cluster.start_daemon("osd.1")

        job = fio.build_client_job(row.load, context.warmup_seconds,
                                   2 * LEAD_SECONDS + fault.duration_seconds + RETURN_SECONDS)
        reports = fio.run_fio([{**engine, **job} for engine in cluster.create_images(row.load)],
                              inject_fault, cluster.get_environment())
    metrics = fio.extract_metrics(reports[0])
    return Measurement({**metrics, "longest_stall_ms": metrics["write_max_ms"]})
