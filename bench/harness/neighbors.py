"""The rows that compare a quiet volume beside bulk work with the same volume alone."""

import math
import time
from contextlib import nullcontext
from dataclasses import replace

from .cluster import Cluster
from .impairments import limit_link_rate
from .load_generator import build_volume_options, extract_metrics, start_load
from .many_hosts import SteppedLoad
from .model import MIB, Context, Load, Measurement, Row
from .processes import run_command, wait_until
from .repairs import compare_with_control
from .steady_state import prefill_volumes
from .tails import measure_with_check, run_control, run_step

BULK_LOAD = Load(volume_count=4, pattern="sequential", block_size=MIB, depth=16, threads=1)
BULK_VOLUME_FACTOR = 4  # The size of a bulk volume, over the quiet one's.
REMOVED_VOLUME_FACTOR = 80
MAX_REMOVAL_SECONDS = 300


def measure_beside_bulk(read_percent: float, context: Context, row: Row,
                        link_bits_per_second: int | None = None) -> Measurement:
    bulk_load = replace(BULK_LOAD, read_percent=read_percent,
                        volume_mib=max(16, BULK_VOLUME_FACTOR * row.load.volume_mib))

    def measure(load: SteppedLoad) -> Measurement:
        volumes = load.cluster.create_volumes(bulk_load)
        prefill_volumes(context, load.cluster, volumes, pass_count=1)
        options = [*build_volume_options(load.cluster, volumes), "--no-verify",
                   "--warmup", 1, "--duration", 3600]
        with limit_link_rate(link_bits_per_second) if link_bits_per_second else nullcontext():
            control = extract_metrics(run_control(load, row.load.rate))
            with start_load(context, bulk_load, options) as bulk:
                bulk.wait_for_stage("measure")
                quiet = extract_metrics(run_step(load, row.load.rate, context.duration_seconds))
                bulk.end_measurement()
                bulk_metrics = extract_metrics(bulk.wait_for_report())
        result = compare_with_control(control, quiet)
        result.metrics["bulk_mib_per_second"] = bulk_metrics[
            "read_mib_per_second" if read_percent else "write_mib_per_second"]
        return result

    return measure_with_check(context, row, measure)


def count_file_bytes(cluster: Cluster) -> int:
    return sum(512 * path.stat().st_blocks for path in cluster.directory.glob("node*/store0.img"))


def remove_data(cluster: Cluster, volume: str, size_bytes: int, is_discard: bool) -> None:
    """Returns when the stores' files have returned nine tenths of the volume's space."""
    final_bytes = count_file_bytes(cluster) - 0.9 * len(cluster.node_names) * size_bytes
    if is_discard:
        uri = cluster.run_admin_command("volume", "uri", volume, "--gateway", "gateway0").strip()
        run_command(["fio", "--name=discard", "--ioengine=nbd", f"--uri={uri}", "--rw=trim",
                     f"--bs={math.gcd(size_bytes, 256 * MIB)}", f"--size={size_bytes}"])
    else:
        cluster.run_admin_command("volume", "delete", volume, "--yes")
        cluster.volume_names.remove(volume)
    wait_until(lambda: count_file_bytes(cluster) <= final_bytes, MAX_REMOVAL_SECONDS,
               "the stores return the space")


def measure_beside_removal(is_discard: bool, context: Context, row: Row) -> Measurement:
    """Measures from a deletion or discard until the file system has the space back."""
    removed_load = Load(volume_count=1, volume_mib=REMOVED_VOLUME_FACTOR * row.load.volume_mib)

    def measure(load: SteppedLoad) -> Measurement:
        [volume] = load.cluster.create_volumes(removed_load)
        prefill_volumes(context, load.cluster, [volume], pass_count=1)
        load.cluster.wait_until_flushed()
        control = extract_metrics(run_control(load, row.load.rate))
        load.generator.start_step(row.load.rate, 0, 3600)
        start_time = time.monotonic()
        remove_data(load.cluster, volume, removed_load.volume_mib * MIB, is_discard)
        seconds = time.monotonic() - start_time
        time.sleep(max(0.0, 1 - seconds))  # A p99 needs some hundred requests.
        load.generator.end_measurement()
        result = compare_with_control(control,
                                      extract_metrics(load.generator.wait_for_step_report()))
        result.metrics["seconds"] = seconds
        return result

    return measure_with_check(context, row, measure)
