"""The rows in which one node holds 200 full volumes of 100 GiB, on a device that regenerates them.

Each row also runs on small volumes with the same device, and reports the ratio.
"""

import math
import mmap
import os
import shutil
import signal
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace

from .cluster import Cluster
from .many_hosts import SteppedLoad, is_overloaded
from .model import GIB, MIB, REQUIRED_JOURNAL_WRAPS, BenchmarkError, Context, Measurement, Row
from .processes import (read_anonymous_memory_bytes, read_stat_fields, restrict_cores, run_command,
                        wait_until)
from .single_node import LATENCY_METRIC, search_node_rate, start_node_load
from .steady_state import count_journal_wraps

SEED = 1
SMALL_VOLUME_MIB = 32
# The fields of BlockTable::Header in bench/full_node/block_table.h.
HOLD_FLAG_OFFSET, COUNTERS_OFFSET = 0, 8
COLD_WRITE_RATE = 20_000
STEP_COUNT = 6  # A search writes at most as much as this many full steps at MAX_WRITE_RATE.
MAX_WRITE_RATE = 400_000
JOURNAL_FILL_SECONDS = 8  # A store reports a hung device after 15 s.
SUSTAINED_WRITE_RATE = 150_000
SUSTAINED_STEP_SECONDS = 60


class FullNode:
    """The measured node, with the load on it."""

    def __init__(self, context: Context, load: SteppedLoad) -> None:
        self.context = context
        self.load = load
        self.cluster: Cluster = load.cluster
        self.name = self.cluster.node_names[0]
        self.cores = sorted(os.sched_getaffinity(self.cluster.get_process_ids()[self.name]))
        self.store_path = self.cluster.directory / self.name / "store0.img"
        self.earlier_wrap_count = 0.0  # Of the node's earlier processes.

    @contextmanager
    def map_header(self) -> Iterator[mmap.mmap]:
        with (open(f"{self.store_path}.blocks", "r+b") as file,
              mmap.mmap(file.fileno(), mmap.PAGESIZE) as header):
            yield header

    def hold_block_writes(self, is_held: bool) -> None:
        with self.map_header() as header:
            struct.pack_into("<Q", header, HOLD_FLAG_OFFSET, is_held)

    def count_device_requests(self) -> tuple[int, ...]:
        """Returns the counts of all reads, and of the writes of home pages."""
        with self.map_header() as header:
            return struct.unpack_from("<QQ", header, COUNTERS_OFFSET)

    def start(self) -> None:
        with restrict_cores(self.cores):
            self.cluster.run_dev_command("start", self.name)

    def kill(self) -> None:
        self.earlier_wrap_count += count_journal_wraps(self.cluster.sample_status())
        process_id = self.cluster.get_process_ids()[self.name]
        self.cluster.send_signal(self.name, signal.SIGKILL)
        wait_until(lambda: (read_stat_fields(process_id) or ["Z"])[0] == "Z", 60,
                   "the node has exited")

    def restart(self) -> None:
        self.kill()
        self.start()

    def fill(self) -> None:
        context = self.context
        self.cluster.wait_until_flushed()
        self.cluster.run_dev_command("stop", self.name)
        step_seconds = context.warmup_seconds + context.duration_seconds
        step_count = 1 if context.write_rate else STEP_COUNT
        journal_block_count = self.cluster.topology.journal_mib * 256
        block_count = ((context.write_rate or MAX_WRITE_RATE) * step_count * step_seconds
                       + 2 * REQUIRED_JOURNAL_WRAPS * journal_block_count)
        run_command([context.server_binary.with_name("walbd_fill_store"), self.store_path,
                     "--seed", SEED, "--blocks", int(block_count)])
        self.start()

    def wrap_journal(self) -> float:
        """Returns the last rate of the closed loop."""
        while True:
            peak_rate = self.load.replace_journal_contents()
            if self.context.is_quick or count_journal_wraps(
                    self.cluster.sample_status()) >= REQUIRED_JOURNAL_WRAPS:
                return peak_rate

    def count_requests(self, run_step: Callable[[], Measurement], seconds: float) -> Measurement:
        """`seconds` is the duration of the step with its warm-up."""
        first_reads, first_writes = self.count_device_requests()
        step = run_step()
        last_reads, last_writes = self.count_device_requests()
        metrics = step.metrics
        metrics["device_reads_per_read"] = ((last_reads - first_reads)
                                            / (metrics["reads_per_second"] * seconds))
        metrics["home_page_writes_per_write"] = ((last_writes - first_writes)
                                                 / (metrics["writes_per_second"] * seconds))
        return step

    def measure_after_restart(self, write_rate: float) -> Measurement:
        """Starts the step with no checksum page in memory."""
        self.restart()
        context = self.context
        step = self.count_requests(lambda: self.load.measure(write_rate),
                                   context.warmup_seconds + context.duration_seconds)
        step.metrics["journal_wraps_before"] += self.earlier_wrap_count
        step.conditions["journal_wrapped"] = (step.metrics["journal_wraps_before"]
                                              >= REQUIRED_JOURNAL_WRAPS)
        return step

    def fill_journal(self) -> float:
        """Stops the flusher, and returns the bytes that the throttle admits meanwhile."""
        self.hold_block_writes(True)
        time.sleep(JOURNAL_FILL_SECONDS)
        return float(sum(store["journal_unflushed_bytes"]
                         for store in self.cluster.sample_status().stores.values()))

    def measure_restart(self, has_full_journal: bool) -> dict[str, float]:
        """Returns the time from the start of the process until it has served every volume."""
        generator = self.load.generator
        generator.start_step(0, 0, 1000)
        generator.wait_for_stage("measure")
        time.sleep(0.5)
        metrics = {"unflushed_gib": self.fill_journal() / GIB} if has_full_journal else {}
        self.kill()
        self.hold_block_writes(False)
        start_time = time.monotonic()
        self.start()
        wait_until(lambda: self.cluster.sample_status().health == "ok", 60, "the node answers")
        time.sleep(2)
        generator.end_measurement()
        report = generator.wait_for_step_report()
        window_seconds = report["window_ms"] / 1000
        stall_end_times = [
            end_time for index, window in enumerate(report["windows"])
            if (end_time := report["start_monotonic_seconds"] + (index + 1) * window_seconds)
            - window_seconds - window["longest_stall_ms"] / 1000 < start_time]
        name = "full_journal_restart_seconds" if has_full_journal else "restart_seconds"
        return {**metrics, name: max(stall_end_times) - start_time}

    def measure_cold_reads(self) -> float:
        """Returns the device reads for each read, at a rate that leaves nearly all pages cold."""
        self.restart()
        self.load.probe(COLD_WRITE_RATE)
        counts = None
        while counts != (counts := self.count_device_requests()):  # A compaction may be running.
            time.sleep(0.5)
        context = self.context
        seconds = self.load.scale_to_probe(context.warmup_seconds + context.duration_seconds)
        step = self.count_requests(lambda: self.load.probe(COLD_WRITE_RATE), seconds)
        return step.metrics["device_reads_per_read"]


@contextmanager
def start_full_node(context: Context, row: Row) -> Iterator[FullNode]:
    binary = context.server_binary.with_name("walbd_full_node")
    if not binary.is_file():
        raise BenchmarkError(f"{binary} is missing; scripts/build.sh builds it")
    context = replace(context, server_binary=binary)
    shutil.rmtree(context.directories[row.topology.medium] / "cluster", ignore_errors=True)
    data_mib = row.load.volume_count * (row.load.volume_mib + 32)
    store_mib = int(1.1 * data_mib) + row.topology.journal_mib + 8 * GIB // MIB
    row = replace(row, topology=replace(row.topology, store_mib=store_mib))
    with start_node_load(context, row, ["--filled", "--seed", SEED]) as load:
        node = FullNode(context, load)
        node.fill()
        yield node


def shrink_volumes(row: Row) -> Row:
    return replace(row, load=replace(row.load,
                                     volume_mib=min(SMALL_VOLUME_MIB, row.load.volume_mib)))


def search_rate_on_cold_node(context: Context, row: Row) -> Measurement:
    with start_full_node(context, row) as node:
        return search_node_rate(context, node.load, node.wrap_journal(),
                                node.measure_after_restart)


def add_ratio(result: Measurement, control: Measurement, metric: str) -> Measurement:
    for name in (metric, "node_us_per_replica_write"):
        result.metrics[f"small_{name}"] = control.metrics[name]
    if control.metrics[metric] > 0:
        result.metrics["rate_over_small"] = result.metrics[metric] / control.metrics[metric]
    result.conditions["small_volumes_count"] = not control.list_failed_conditions()
    return result


def measure_rate_at_latency_limit(context: Context, row: Row) -> Measurement:
    if context.write_rate:
        return search_rate_on_cold_node(context, row)
    control = search_rate_on_cold_node(context, shrink_volumes(row))
    return add_ratio(search_rate_on_cold_node(context, row), control, "writes_per_second_at_1_ms")


def measure_closed_loop(context: Context, row: Row) -> Measurement:
    def measure(measured_row: Row) -> Measurement:
        with start_full_node(context, measured_row) as node:
            node.wrap_journal()
            result = node.measure_after_restart(0)
            node.load.finish(result)
        return result

    control = measure(shrink_volumes(row))
    return add_ratio(measure(row), control, "writes_per_second")


def measure_restarts(context: Context, row: Row) -> Measurement:
    with start_full_node(context, row) as node:
        node.wrap_journal()
        result = Measurement(node.measure_restart(has_full_journal=False))
        result.metrics |= node.measure_restart(has_full_journal=True)
        result.metrics["device_reads_per_cold_read"] = node.measure_cold_reads()
        node.load.finish(result)
    return result


def measure_sustained_step(node: FullNode, write_rate: float, index: int) -> Measurement:
    """Measures the next step of a long run, and prints its line."""
    context = node.load.context
    step = node.count_requests(lambda: node.load.measure(write_rate),
                               context.warmup_seconds + context.duration_seconds)
    metrics = step.metrics
    metrics["resident_gib"] = read_anonymous_memory_bytes(
        node.cluster.get_process_ids()[node.name]) / GIB
    print(f"\nstep {index + 1}: {metrics['writes_per_second']:.0f} writes/s,"
          f" p50 {metrics['write_p50_ms']:.2f} ms, p99.5 {metrics[LATENCY_METRIC]:.2f} ms,"
          f" longest stall {metrics['longest_stall_ms']:.1f} ms,"
          f" resident {metrics['resident_gib']:.2f} GiB, steal {metrics['steal_cores']:.2f} cores",
          end=" ", flush=True)
    return step


def measure_sustained_rate(context: Context, row: Row) -> Measurement:
    """Holds one rate from a cold start, in steps of a minute, and reports the worst figures."""
    write_rate = context.write_rate or SUSTAINED_WRITE_RATE
    step_count = math.ceil(context.duration_seconds / SUSTAINED_STEP_SECONDS)
    context = replace(context, write_rate=write_rate)
    with start_full_node(context, row) as node:
        node.wrap_journal()
        node.restart()
        # The volumes attach again during this warm-up.
        node.load.context = replace(context, duration_seconds=0.1)
        node.load.measure(write_rate)
        node.load.context = replace(context, warmup_seconds=0,
                                    duration_seconds=context.duration_seconds / step_count)
        steps = [measure_sustained_step(node, write_rate, index) for index in range(step_count)]
        result = Measurement(
            {name: max(step.metrics[name] for step in steps) for name in steps[0].metrics},
            {name: all(step.conditions[name] for step in steps) for name in steps[0].conditions})
        result.metrics["writes_per_second"] = min(
            step.metrics["writes_per_second"] for step in steps)
        result.conditions["journal_wrapped"] = node.earlier_wrap_count >= REQUIRED_JOURNAL_WRAPS
        result.conditions["rate_sustained"] = not any(map(is_overloaded, steps))
        node.load.finish(result)
    return result
