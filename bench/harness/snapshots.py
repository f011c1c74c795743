"""The rows of snapshots: their commands, their space, and their cost to a load."""

import json
import math
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace

from .clones import EXTENT_SIZE, count_allocated_bytes, time_command, write_blocks
from .cluster import Cluster, start_cluster
from .load_generator import build_volume_options, extract_metrics, start_load
from .many_hosts import SteppedLoad
from .model import BLOCK_SIZE, GIB, MIB, Context, Load, Measurement, Row, Target, Topology
from .processes import wait_until
from .repairs import compare_with_control
from .steady_state import prefill_volumes, verify_replicas
from .tail_rows import TWICE_THE_CONTROL
from .tails import compute_request_rate, measure_with_check, run_control, run_step

FIRST_OVERWRITE_FRACTION = 0.9
RATE_FRACTION = 0.7  # Of the control's rate: the target after a snapshot.
CONTROL_WRITE_RATE = 25_000  # Its p99 is compared with that of RATE_FRACTION of it.
MAX_GROUP_SIZE = 64
MAX_SNAPSHOT_COUNT = 256
LARGE_VOLUME_FACTOR = 50  # The size of the large volume, over that of the row's.
COMMAND_REPEAT_COUNT = 5
DELETED_WRITES_PER_BLOCK = 0.7  # Half of the blocks change, so a merge copies half of its source.


def create_snapshots(cluster: Cluster, name: str) -> None:
    for index in range(0, len(cluster.volume_names), MAX_GROUP_SIZE):
        cluster.run_admin_command("snapshot", "create",
                                  *cluster.volume_names[index:index + MAX_GROUP_SIZE], name)


def count_first_overwrite_writes(load: Load, zipf: float) -> float:
    """Returns the number of writes of which FIRST_OVERWRITE_FRACTION are expected to be the first
    to their block."""
    block_count = load.volume_mib * MIB // BLOCK_SIZE
    weights = [rank ** -zipf for rank in range(1, load.volume_count + 1)]
    shares = [weight / sum(weights) for weight in weights]
    low, high = 1.0, float(block_count * load.volume_count)
    while high - low > 1:
        count = (low + high) / 2
        first_count = sum(-block_count * math.expm1(-count * share / block_count)
                          for share in shares)
        is_below = first_count > FIRST_OVERWRITE_FRACTION * count
        low, high = (count, high) if is_below else (low, count)
    return low


def measure_fleet_load(context: Context, row: Row) -> Measurement:
    """Each step after a snapshot ends when a tenth of its writes have been second overwrites."""
    write_fraction = 1 - row.load.read_percent / 100
    write_count = count_first_overwrite_writes(row.load, row.load.volume_zipf)

    def measure(load: SteppedLoad) -> Measurement:
        def run_flushed_step(rate: float, expected_rate: float) -> tuple[float, dict[str, float]]:
            """Starts with empty journals. Returns the requests/s and the metrics."""
            wait_until_idle(load.cluster)
            seconds = max(0.3, write_count / (write_fraction * expected_rate))
            report = run_step(load, rate, min(seconds, context.duration_seconds))
            return compute_request_rate(report), extract_metrics(report)

        peak_rate = compute_request_rate(run_control(load, 0))
        control_rate, _ = run_flushed_step(0, RATE_FRACTION * peak_rate)
        fixed_rate = row.load.with_write_rate(context.write_rate or CONTROL_WRITE_RATE).rate
        _, control = run_flushed_step(fixed_rate, RATE_FRACTION * fixed_rate)
        create_snapshots(load.cluster, "first")
        _, fixed = run_flushed_step(RATE_FRACTION * fixed_rate, RATE_FRACTION * fixed_rate)
        create_snapshots(load.cluster, "second")
        rate, _ = run_flushed_step(0, RATE_FRACTION * peak_rate)
        result = compare_with_control(control, fixed)
        result.metrics |= {"rate_over_control": rate / control_rate, "requests_per_second": rate,
                           "control_requests_per_second": control_rate}
        return result

    return measure_with_check(context, row, measure)


def wait_until_idle(cluster: Cluster) -> None:
    wait_until(lambda: all(store["journal_unflushed_bytes"] < MIB
                           for store in cluster.sample_status().stores.values()),
               60, "the journals are flushed")


def measure_commands(context: Context, row: Row) -> Measurement:
    large_size = LARGE_VOLUME_FACTOR * row.load.volume_mib * MIB
    write_count = 100_000 * large_size // (100 * GIB)
    path = context.directories["tmpfs"] / "difference"
    result = Measurement()
    metrics = result.metrics
    with start_cluster(context, row.topology) as cluster:
        [small] = cluster.create_volumes(row.load)
        prefill_volumes(context, cluster, [small], pass_count=1)
        # Every extent is allocated, as in a full volume. No command reads the data of all.
        cluster.run_admin_command("volume", "create", "large", "--size", large_size)
        write_blocks(cluster, "large", {"rw": f"write:{EXTENT_SIZE - BLOCK_SIZE}",
                                        "number_ios": large_size // EXTENT_SIZE,
                                        "size": large_size})
        for volume, size in ((small, large_size // LARGE_VOLUME_FACTOR), ("large", large_size)):
            label = "large" if volume == "large" else "small"
            cluster.run_admin_command("snapshot", "create", volume, "base")
            allocated_bytes = count_allocated_bytes(cluster)
            write_blocks(cluster, volume, {"rw": "randwrite", "size": size,
                                           "number_ios": write_count})
            wait_until_idle(cluster)
            if volume == small:
                added_bytes = count_allocated_bytes(cluster) - allocated_bytes
                metrics["space_over_written"] = added_bytes / (
                    len(cluster.node_names) * write_count * BLOCK_SIZE)
            cluster.run_admin_command("snapshot", "create", volume, "next")
            metrics[f"{label}_difference_seconds"] = time_command(
                cluster, "volume", "export", volume, path, "--snapshot", "next", "--since", "base",
                "--overwrite")
            result.conditions[f"{label}_difference_complete"] = (
                path.stat().st_size > write_count * BLOCK_SIZE)

        options = [*build_volume_options(cluster, ["large"]), "--no-verify"]
        with start_load(context, row.load, options, has_steps=True) as generator:
            generator.wait_for_stage("idle")
            load = SteppedLoad(context, cluster, row.load, generator)
            seconds = min(context.duration_seconds, 3)
            control = extract_metrics(run_step(load, row.load.rate, seconds))
            generator.start_step(row.load.rate, 0, seconds)
            metrics["create_ms"] = 1000 * max(
                time_command(cluster, "snapshot", "create", "large", f"timed{index}")
                for index in range(COMMAND_REPEAT_COUNT))
            during = extract_metrics(generator.wait_for_step_report())
            generator.wait_for_report()
        for name, step in (("request_max_ms", during), ("control_max_ms", control)):
            metrics[name] = max(step["write_max_ms"], step["read_max_ms"])
        verify_replicas(cluster, result)
    return result


def measure_reads(context: Context, row: Row) -> Measurement:
    def measure(load: SteppedLoad) -> Measurement:
        [volume] = load.cluster.volume_names
        control = compute_request_rate(run_control(load, 0))
        for index in range(8 if context.is_quick else MAX_SNAPSHOT_COUNT):
            load.cluster.run_admin_command("snapshot", "create", volume, f"snapshot{index}")
        rate = compute_request_rate(run_control(load, 0))
        return Measurement(metrics={"rate_over_control": rate / control, "reads_per_second": rate})

    return measure_with_check(context, row, measure)


def measure_deletion(context: Context, row: Row) -> Measurement:
    """Deletes the middle one of three snapshots, whose blocks the oldest needs. Both steps follow a
    new snapshot, so they copy equally many blocks."""
    def measure(load: SteppedLoad) -> Measurement:
        cluster = load.cluster
        [volume] = cluster.volume_names
        seconds = min(context.duration_seconds, 3)
        for name in ("oldest", "middle"):
            create_snapshots(cluster, name)
            write_count = 0
            while write_count < DELETED_WRITES_PER_BLOCK * row.load.volume_mib * MIB / BLOCK_SIZE:
                write_count += run_step(load, 0, 0.3)["writes"]["count"]
        create_snapshots(cluster, "control")
        wait_until_idle(cluster)
        control = extract_metrics(run_step(load, row.load.rate, seconds))
        create_snapshots(cluster, "newest")
        wait_until_idle(cluster)
        snapshots = json.loads(cluster.run_admin_command("snapshot", "list", volume, "--json"))
        metrics = {"deleted_mib": snapshots[1]["allocated_bytes"] / MIB}

        @contextmanager
        def delete_snapshot(_: Cluster) -> Iterator[None]:
            metrics["delete_ms"] = 1000 * time_command(cluster, "snapshot", "delete", volume,
                                                       "middle", "--yes")
            yield

        allocated_bytes = count_allocated_bytes(cluster)
        result = compare_with_control(
            control, extract_metrics(run_step(load, row.load.rate, seconds, delete_snapshot)))
        metrics["freed_mib"] = (allocated_bytes - count_allocated_bytes(cluster)) / MIB / len(
            cluster.node_names)
        result.metrics |= metrics
        return result

    return measure_with_check(context, row, measure)


def build_rows(fleet_load: Load, topology: Topology) -> list[Row]:
    one_volume = Load(volume_count=1, volume_mib=2048, depth=32, read_percent=30, rate=2000,
                      threads=1)
    encrypted = Topology(journal_mib=512, is_encrypted=True)
    return [
        Row("snapshot-hosts", "The fleet load after a snapshot of every volume", measure_fleet_load,
            (Target("rate_over_control", minimum=RATE_FRACTION),
             Target("p99_over_control", maximum=1), Target("requests_per_second"),
             Target("control_requests_per_second"), Target("write_p99_ms"),
             Target("control_p99_ms")),
            replace(fleet_load, volume_mib=64), replace(topology, journal_mib=512), size_divisor=1),
        Row("snapshot-commands", "Snapshots of 100 GiB, their space and their differences",
            measure_commands,
            (Target("create_ms", maximum=100), Target("request_max_ms", maximum=5),
             Target("control_max_ms"), Target("space_over_written", maximum=1.2),
             Target("small_difference_seconds"), Target("large_difference_seconds")),
            one_volume, encrypted, size_divisor=1),
        Row("snapshot-reads", "Random reads of a volume with 256 snapshots", measure_reads,
            (Target("rate_over_control", minimum=0.95), Target("reads_per_second")),
            replace(one_volume, volume_mib=512, read_percent=100, rate=0), encrypted,
            size_divisor=1),
        Row("snapshot-delete", "A volume while a deleted snapshot is merged", measure_deletion,
            (*TWICE_THE_CONTROL, Target("delete_ms", maximum=100), Target("deleted_mib"),
             Target("freed_mib")), replace(one_volume, volume_mib=1024), encrypted, size_divisor=1)]
