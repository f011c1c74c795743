"""The rows of clones, flattens and rollbacks."""

import json
import time
from collections.abc import Sequence
from dataclasses import replace

from . import fio
from .cluster import Cluster, start_cluster
from .load_generator import build_volume_options, extract_metrics, start_load
from .many_hosts import SteppedLoad
from .model import BLOCK_SIZE, GIB, MIB, Context, Load, Measurement, Row, Target, Topology
from .neighbors import count_file_bytes
from .repairs import compare_with_control
from .steady_state import prefill_volumes
from .tail_rows import QUIET_LOAD, TWICE_THE_CONTROL
from .tails import compute_request_rate, measure_with_check, run_control, run_step

EXTENT_SIZE = 1016 * BLOCK_SIZE
IMAGE_VOLUME_FACTOR = 16  # The size of an image, over that of the row's volumes.
LARGE_VOLUME_FACTOR = 200  # Likewise, over the image's.
SERIES_FACTOR = 5  # The number of clones in a series, over that of the row's volumes.
BOOT_READS_PER_SECOND = 100  # Of one clone.
MAX_FRESH_SECONDS = 5  # Longer, and the stores would outgrow their directory.
FIXED_WRITE_RATE = 25_000


def time_command(cluster: Cluster, *arguments: object) -> float:
    """Returns the seconds of the whole process."""
    start_time = time.monotonic()
    cluster.run_admin_command(*arguments)
    return time.monotonic() - start_time


def write_blocks(cluster: Cluster, volume: str, job: fio.Job) -> None:
    uri = cluster.run_admin_command("volume", "uri", volume).strip()
    fio.run_fio([{"ioengine": "nbd", "uri": uri, "bs": BLOCK_SIZE, "iodepth": 32, **job}])
    cluster.wait_until_flushed()


def create_image(context: Context, cluster: Cluster, size_mib: int) -> str:
    """Returns a full volume that has the snapshot `image`."""
    [volume] = cluster.create_volumes(Load(volume_count=1, volume_mib=size_mib))
    prefill_volumes(context, cluster, [volume], pass_count=1)
    cluster.run_admin_command("snapshot", "create", volume, "image")
    return volume


def create_clones(cluster: Cluster, volume: str, count: int) -> list[str]:
    clones = json.loads(cluster.run_admin_command("volume", "clone", volume, "clone", "--snapshot",
                                                  "image", "--count", count, "--json"))
    return [clone["name"] for clone in clones]


def check_clone(context: Context, cluster: Cluster, volume: str, clone: str) -> bool:
    """Returns whether `clone` has the content of `volume`."""
    contents = []
    path = context.directories["tmpfs"] / "export.raw"
    for name in (volume, clone):
        cluster.run_admin_command("volume", "export", name, path)
        contents.append(path.read_bytes())
        path.unlink()
    return contents[0] == contents[1]


def count_allocated_bytes(cluster: Cluster) -> int:
    return sum(store["allocated_bytes"] for store in cluster.sample_status().stores.values())


def measure_commands(context: Context, row: Row) -> Measurement:
    image_mib = IMAGE_VOLUME_FACTOR * row.load.volume_mib
    large_size = LARGE_VOLUME_FACTOR * image_mib * MIB
    write_count = 100_000 * large_size // (100 * GIB)
    result = Measurement()
    metrics = result.metrics
    with start_cluster(context, row.topology) as cluster:
        # Every extent is allocated, as in a full volume. No command here reads the others' data.
        cluster.run_admin_command("volume", "create", "large", "--size", large_size)
        write_blocks(cluster, "large", {"rw": f"write:{EXTENT_SIZE - BLOCK_SIZE}",
                                        "size": large_size,
                                        "number_ios": large_size // EXTENT_SIZE})
        cluster.run_admin_command("snapshot", "create", "large", "image")
        for name, metric in (("first", "clone_ms"), ("second", "second_clone_ms")):
            metrics[metric] = 1000 * time_command(cluster, "volume", "clone", "large", name,
                                                  "--snapshot", "image")

        cluster.run_admin_command("snapshot", "create", "first", "fresh")
        allocated_bytes, file_bytes = count_allocated_bytes(cluster), count_file_bytes(cluster)
        write_blocks(cluster, "second", {"rw": "randwrite", "size": large_size,
                                         "number_ios": write_count})
        written_bytes = len(cluster.node_names) * write_count * BLOCK_SIZE
        metrics["extents_over_written"] = (
            count_allocated_bytes(cluster) - allocated_bytes) / written_bytes
        metrics["file_space_over_written"] = (
            count_file_bytes(cluster) - file_bytes) / written_bytes

        for metric, count in (("rollback_1%_ms", write_count // 100), ("rollback_ms", write_count)):
            write_blocks(cluster, "first", {"rw": "randwrite", "size": large_size,
                                            "number_ios": max(1, count)})
            metrics[metric] = 1000 * time_command(cluster, "volume", "rollback", "first",
                                                  "--snapshot", "fresh", "--yes")
        cluster.run_admin_command("volume", "delete", "first", "second", "--yes")

        image = create_image(context, cluster, image_mib)
        start_time = time.monotonic()
        clones = create_clones(cluster, image, SERIES_FACTOR * row.load.volume_count)
        metrics["series_seconds"] = time.monotonic() - start_time
        metrics["flatten_mib_per_second"] = image_mib / time_command(cluster, "volume", "flatten",
                                                                     clones[0])
        result.conditions["reads_verified"] = all(
            check_clone(context, cluster, image, clone) for clone in (clones[0], clones[-1]))
    return result


def measure_beside_readers(reader_count: int, context: Context, row: Row) -> Measurement:
    """The readers use the other gateways, and read uniformly from an image that no cache holds."""
    reader_count = min(reader_count, 6) if context.is_quick else reader_count

    def measure(load: SteppedLoad) -> Measurement:
        cluster = load.cluster
        image = create_image(context, cluster, 2 * IMAGE_VOLUME_FACTOR * row.load.volume_mib)
        clones = create_clones(cluster, image, reader_count)
        gateways = cluster.list_gateway_names()[1:] or cluster.list_gateway_names()
        options = [f"--uri={uri}" for uri in list_uris(cluster, clones, gateways)]
        read_load = Load(depth=8, read_percent=100, rate=BOOT_READS_PER_SECOND * reader_count)
        control = extract_metrics(run_control(load, row.load.rate))
        with start_load(context, read_load, [*options, "--no-verify", "--warmup", 0,
                                             "--duration", 3600]) as readers:
            readers.wait_for_stage("measure")
            quiet = extract_metrics(run_step(load, row.load.rate, context.duration_seconds))
            readers.end_measurement()
            read_metrics = extract_metrics(readers.wait_for_report())
        result = compare_with_control(control, quiet)
        result.metrics["clone_reads_per_second"] = read_metrics["reads_per_second"]
        result.metrics["clone_read_p99_ms"] = read_metrics["read_p99_ms"]
        result.conditions["clone_identical"] = check_clone(context, cluster, image, clones[0])
        return result

    return measure_with_check(context, row, measure)


def list_uris(cluster: Cluster, volumes: Sequence[str], gateways: Sequence[str]) -> list[str]:
    return [cluster.run_admin_command("volume", "uri", volume, "--gateway",
                                      gateways[index % len(gateways)]).strip()
            for index, volume in enumerate(volumes)]


def measure_fleet_load(context: Context, row: Row) -> Measurement:
    """Compares fresh clones with full volumes, at a fixed rate and then in a closed loop."""
    rate = row.load.with_write_rate(context.write_rate or FIXED_WRITE_RATE).rate
    seconds = min(context.duration_seconds, MAX_FRESH_SECONDS)

    def measure(load: SteppedLoad) -> Measurement:
        cluster = load.cluster
        control = extract_metrics(run_control(load, rate))
        control_rate = compute_request_rate(run_step(load, 0, seconds))
        image = create_image(context, cluster, IMAGE_VOLUME_FACTOR * row.load.volume_mib)
        clones = create_clones(cluster, image, row.load.volume_count)
        cluster.volume_names += clones[:4]
        cluster.wait_until_flushed()
        options = [*build_volume_options(cluster, clones), "--no-verify"]
        with start_load(context, row.load, options, has_steps=True) as generator:
            generator.wait_for_stage("idle")
            fresh_load = SteppedLoad(context, cluster, row.load, generator)
            result = compare_with_control(control,
                                          extract_metrics(run_step(fresh_load, rate, seconds)))
            fresh_rate = compute_request_rate(run_step(fresh_load, 0, seconds))
            generator.wait_for_report()
        result.metrics |= {"rate_over_control": fresh_rate / control_rate,
                           "requests_per_second": fresh_rate,
                           "control_requests_per_second": control_rate}
        return result

    return measure_with_check(context, row, measure)


def build_rows(fleet_load: Load, topology: Topology) -> list[Row]:
    return [
        Row("clone-commands", "Clones of 100 GiB, 1,000 of an image, a flatten and rollbacks",
            measure_commands,
            (Target("clone_ms", maximum=100), Target("second_clone_ms", maximum=100),
             Target("series_seconds", maximum=5), Target("extents_over_written"),
             Target("file_space_over_written"), Target("rollback_ms"), Target("rollback_1%_ms"),
             Target("flatten_mib_per_second")),
            fleet_load, Topology(is_encrypted=True), size_divisor=1),
        Row("clone-readers", "A quiet volume while 200 clones read from its nodes",
            lambda context, row: measure_beside_readers(fleet_load.volume_count, context, row),
            (*TWICE_THE_CONTROL, Target("clone_reads_per_second"), Target("clone_read_p99_ms")),
            QUIET_LOAD, replace(topology, has_connection_per_volume=False), size_divisor=1),
        Row("clone-hosts", "The fleet load on fresh clones", measure_fleet_load,
            (Target("rate_over_control", minimum=0.7), Target("requests_per_second"),
             Target("control_requests_per_second"), Target("p99_over_control"),
             Target("write_p99_ms"), Target("control_p99_ms"), Target("read_p99_ms")),
            fleet_load, replace(topology, journal_mib=1024), size_divisor=1)]
