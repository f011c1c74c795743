"""The rows in which a replay, a resync, a drain or a scrub runs beside clients."""

import json
import shutil
import signal
import time
from collections.abc import Callable, Sequence
from dataclasses import replace

from .cluster import Cluster, start_cluster
from .load_generator import LoadGenerator, build_volume_options, extract_metrics, start_load
from .many_hosts import SteppedLoad, start_stepped_load
from .model import BLOCK_SIZE, MIB, BenchmarkError, Context, Json, Load, Measurement, Row
from .steady_state import prefill_volumes, verify_replicas

WRITE_RATE = 90_000  # 60% of the target of hosts-p99. --rate replaces it.
PAUSE_SECONDS = 30
REPLAYED_JOURNAL_FRACTION = 0.25
REPAIR_TIMEOUT_SECONDS = 300
STATUS_INTERVAL_SECONDS = 0.25
SECOND_FAILURE_DELAY_SECONDS = 0.3
STALLED_VOLUME_COUNT = 2
PROBE_RATE = 1000  # Requests/s of a client that measures an outage.
RETURNING_NODE = "node1"


def wait_for_status(cluster: Cluster, is_done: Callable[[Json], bool], description: str) -> None:
    deadline = time.monotonic() + REPAIR_TIMEOUT_SECONDS
    while not is_done(json.loads(cluster.run_admin_command("status", "--json"))):
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timed out waiting until {description}")
        time.sleep(STATUS_INTERVAL_SECONDS)


def wait_until_healthy(cluster: Cluster) -> None:
    wait_for_status(cluster, lambda status: status["health"] == "ok", "the cluster is healthy")


def count_read_bytes(cluster: Cluster) -> int:
    stores = cluster.sample_status().stores.values()
    return BLOCK_SIZE * sum(int(store["read_blocks"]) for store in stores)


def measure_during(load: SteppedLoad, action: Callable[[], None]) -> dict[str, float]:
    """Returns the clients' metrics for as long as `action` runs, and its duration.

    The background rate is a lower bound: the stores' reads less all of the clients' reads.
    """
    rate = load.load.with_write_rate(load.context.write_rate or WRITE_RATE).rate
    read_bytes = count_read_bytes(load.cluster)
    load.generator.start_step(rate, 0, 3600)
    start_time = time.monotonic()
    action()
    seconds = time.monotonic() - start_time
    time.sleep(max(0.0, STATUS_INTERVAL_SECONDS - seconds))  # The step has begun.
    load.generator.end_measurement()
    report = load.generator.wait_for_step_report()
    read_bytes = count_read_bytes(load.cluster) - read_bytes - report["reads"]["count"] * BLOCK_SIZE
    return {**extract_metrics(report), "seconds": seconds,
            "min_background_mib_per_second": max(0, read_bytes) / MIB / seconds}


def measure_control(load: SteppedLoad) -> dict[str, float]:
    """Requests the status as often as a repair's measurement does."""
    def run_for(seconds: float) -> None:
        end_time = time.monotonic() + seconds
        wait_for_status(load.cluster, lambda _: time.monotonic() > end_time, "the control ends")

    wait_until_healthy(load.cluster)
    measure_during(load, lambda: run_for(load.context.warmup_seconds))
    return measure_during(load, lambda: run_for(load.context.duration_seconds))


def compare_with_control(control: dict[str, float], repair: dict[str, float]) -> Measurement:
    return Measurement(metrics={
        **repair, "control_p99_ms": control["write_p99_ms"],
        "control_p99.9_ms": control["write_p99.9_ms"],
        "p99_over_control": repair["write_p99_ms"] / control["write_p99_ms"]})


def measure_resync(context: Context, row: Row) -> Measurement:
    """Measures from the end of a node's pause until all replicas are current."""
    with start_stepped_load(context, row) as load:
        def resume_node() -> None:
            load.cluster.send_signal(RETURNING_NODE, signal.SIGCONT)
            wait_until_healthy(load.cluster)

        control = measure_control(load)
        load.cluster.send_signal(RETURNING_NODE, signal.SIGSTOP)
        load.generator.start_step(row.load.with_write_rate(context.write_rate or WRITE_RATE).rate,
                                  0, PAUSE_SECONDS)
        load.generator.wait_for_step_report()
        result = compare_with_control(control, measure_during(load, resume_node))
        load.finish(result)
    return result


def measure_replay(context: Context, row: Row) -> Measurement:
    """Measures from a restart whose outage is short enough for the peers' journals to cover."""
    with start_stepped_load(context, row) as load:
        def restart_node() -> None:
            load.cluster.run_dev_command("start", RETURNING_NODE)
            wait_until_healthy(load.cluster)

        control = measure_control(load)
        write_rate = context.write_rate or WRITE_RATE
        load.cluster.send_signal(RETURNING_NODE, signal.SIGKILL)
        load.generator.start_step(
            row.load.with_write_rate(write_rate).rate, 0,
            REPLAYED_JOURNAL_FRACTION * row.topology.journal_mib * MIB / BLOCK_SIZE / write_rate)
        load.generator.wait_for_step_report()
        result = compare_with_control(control, measure_during(load, restart_node))
        load.finish(result)
    return result


def measure_drain(context: Context, row: Row) -> Measurement:
    def is_drained(status: Json) -> bool:
        return all(replica["node"] != RETURNING_NODE
                   for volume in status["volumes"] for replica in volume["replicas"])

    with start_stepped_load(context, row) as load:
        def drain_node() -> None:
            load.cluster.run_admin_command("node", "drain", RETURNING_NODE)
            wait_for_status(load.cluster, is_drained, "the node is drained")

        result = compare_with_control(measure_control(load), measure_during(load, drain_node))
        wait_until_healthy(load.cluster)
        load.finish(result)
    return result


def measure_scrub(context: Context, row: Row) -> Measurement:
    """Compares a cluster without a scrub with one that scrubs as fast as it may."""
    def measure_with(**settings: int) -> tuple[dict[str, float], Measurement]:
        topology = replace(row.topology,
                           settings=tuple(("node", key, value) for key, value in settings.items()))
        with start_stepped_load(context, replace(row, topology=topology)) as load:
            metrics, checks = measure_control(load), Measurement()
            load.finish(checks)
        shutil.rmtree(load.cluster.directory)
        return metrics, checks

    control, _ = measure_with(scrub_bytes_per_second=0)
    scrub, checks = measure_with(scrub_bytes_per_second=1024 * MIB, scrub_interval_seconds=1)
    return replace(compare_with_control(control, scrub), conditions=checks.conditions)


def make_replicas_outdated(context: Context, cluster: Cluster,
                           volume_groups: Sequence[Sequence[str]]) -> None:
    """Rewrites the volumes while RETURNING_NODE is down, and leaves it down."""
    cluster.send_signal(RETURNING_NODE, signal.SIGKILL)
    for volumes in volume_groups:
        prefill_volumes(context, cluster, volumes, pass_count=1)
    cluster.wait_until_flushed()


def restart_returning_node(cluster: Cluster, failing_node: str) -> float:
    """Kills `failing_node` shortly after that restart. Returns the time of the kill."""
    cluster.run_dev_command("start", RETURNING_NODE)
    time.sleep(SECOND_FAILURE_DELAY_SECONDS)
    cluster.send_signal(failing_node, signal.SIGKILL)
    return time.monotonic()


def wait_until_resynced(cluster: Cluster) -> None:
    wait_for_status(cluster, lambda status: all(
        replica["current"] for volume in status["volumes"] for replica in volume["replicas"]
        if replica["node"] == RETURNING_NODE), f"the replicas of {RETURNING_NODE} are current")


def build_probe_options(cluster: Cluster, volumes: Sequence[str]) -> list[object]:
    """The blocks are those of another run, so the probe cannot check them."""
    return [*build_volume_options(cluster, volumes), "--no-verify", "--warmup", 0,
            "--duration", 3600]


def finish_probe(probe: LoadGenerator) -> float:
    """Returns the longest latency of a request, in seconds."""
    probe.end_measurement()
    report = probe.wait_for_report()
    return float(max(report[kind]["latency_ms"]["max"] for kind in ("reads", "writes")) / 1000)


def finish_outage(cluster: Cluster, failed_node: str, metrics: dict[str, float]) -> Measurement:
    cluster.run_dev_command("start", failed_node)
    wait_until_healthy(cluster)
    result = Measurement(metrics=metrics)
    verify_replicas(cluster, result)
    return result


def measure_outage_of_few(context: Context, row: Row) -> Measurement:
    """Only STALLED_VOLUME_COUNT volumes have a replica on the node that fails second."""
    def create_without(node: str, volume_count: int) -> list[str]:
        cluster.run_dev_command("stop", node)
        volumes = cluster.create_volumes(replace(row.load, volume_count=volume_count))
        cluster.run_dev_command("start", node)
        return volumes

    with start_cluster(context, row.topology) as cluster:
        stalled = create_without("node2", STALLED_VOLUME_COUNT)
        others = create_without("node3", row.load.volume_count - STALLED_VOLUME_COUNT)
        make_replicas_outdated(context, cluster, (stalled, others))
        writes = Load(rate=PROBE_RATE, depth=8, threads=1)
        with (start_load(context, writes, build_probe_options(cluster, others)) as background,
              start_load(context, writes, build_probe_options(cluster, stalled)) as probe):
            for load in (background, probe):
                load.wait_for_stage("measure")
            failure_time = restart_returning_node(cluster, "node3")
            wait_until_resynced(cluster)
            metrics = {"resync_seconds": time.monotonic() - failure_time,
                       "outage_seconds": finish_probe(probe),
                       "others_max_latency_seconds": finish_probe(background)}
        return finish_outage(cluster, "node3", metrics)


def measure_outage_of_all(context: Context, row: Row) -> Measurement:
    """One volume is only read. The reference is the same copy from one peer, without clients."""
    with start_cluster(context, row.topology) as cluster:
        volumes = cluster.create_volumes(row.load)
        prefill_volumes(context, cluster, volumes, pass_count=1)
        wait_until_healthy(cluster)
        make_replicas_outdated(context, cluster, [volumes])
        with (start_load(context, Load(rate=PROBE_RATE, depth=8, threads=1),
                         build_probe_options(cluster, volumes[1:])) as writer,
              start_load(context, Load(rate=PROBE_RATE, read_percent=100, threads=1),
                         build_probe_options(cluster, volumes[:1])) as reader):
            for load in (writer, reader):
                load.wait_for_stage("measure")
            restart_returning_node(cluster, "node2")
            wait_until_resynced(cluster)
            metrics = {"outage_seconds": finish_probe(writer),
                       "read_stall_seconds": finish_probe(reader)}
        result = finish_outage(cluster, "node2", metrics)
        metrics["copy_seconds"] = measure_idle_copy(context, cluster, volumes)
    metrics["outage_over_copy"] = metrics["outage_seconds"] / metrics["copy_seconds"]
    return result


def measure_idle_copy(context: Context, cluster: Cluster, volumes: Sequence[str]) -> float:
    """The volumes are attached, so that no repair slot limits them, and receive almost nothing."""
    make_replicas_outdated(context, cluster, [volumes])
    with start_load(context, Load(rate=0.001, read_percent=100, threads=1),
                    build_probe_options(cluster, volumes)) as holder:
        holder.wait_for_stage("measure")
        start_time = restart_returning_node(cluster, "node2") - SECOND_FAILURE_DELAY_SECONDS
        wait_until_resynced(cluster)
        seconds = time.monotonic() - start_time
        finish_probe(holder)
    return seconds
