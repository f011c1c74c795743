"""The ways to measure a row with no fault."""

import json
import statistics
from dataclasses import replace

from . import fio
from .cluster import Cluster, start_cluster
from .load_generator import build_volume_options, extract_metrics, run_on_null_server
from .model import Context, Load, Measurement, Row
from .processes import run_command
from .steady_state import (add_cluster_conditions, add_cpu_metrics, build_checked_options,
                           compute_prefill_passes, list_attached_samples, measure_load,
                           prefill_volumes, verify_replicas)

SWEEP_RATE_FRACTIONS = (0.1, 0.3, 0.5, 0.7, 0.9)


def measure_new_volumes(context: Context, cluster: Cluster, load: Load) -> Measurement:
    return measure_load(context, cluster, load,
                        build_checked_options(context, cluster, load, cluster.create_volumes(load)))


def add_floor_metrics(context: Context, load: Load, measurement: Measurement) -> None:
    floor = extract_metrics(run_on_null_server(context, load))
    for name in ("writes_per_second", "write_mean_ms", "write_p99_ms", "write_p99.9_ms"):
        measurement.metrics[f"floor_{name}"] = floor[name]


def merge_conditions(measurement: Measurement, other: Measurement) -> None:
    for name, is_true in other.conditions.items():
        measurement.conditions[name] = is_true and measurement.conditions.get(name, True)


def measure_steady_load(context: Context, row: Row) -> Measurement:
    with start_cluster(context, row.topology) as cluster:
        measurement = measure_new_volumes(context, cluster, row.load)
        verify_replicas(cluster, measurement)
    if row.load.rate > 0 or row.load.depth == 1:
        add_floor_metrics(context, row.load, measurement)
    return measurement


def measure_with_reference(context: Context, row: Row,
                           reference_load: Load) -> tuple[Measurement, Measurement]:
    """Measures `reference_load` and then the row's on the same volumes. Returns the row's first."""
    context = replace(context, duration_seconds=context.duration_seconds / 2)
    with start_cluster(context, row.topology) as cluster:
        reference = measure_new_volumes(context, cluster, reference_load)
        options = build_checked_options(context, cluster, row.load, cluster.volume_names)
        measurement = measure_load(context, cluster, row.load, options)
        verify_replicas(cluster, measurement)
    merge_conditions(measurement, reference)
    return measurement, reference


def measure_against_nbd(context: Context, row: Row) -> Measurement:
    measurement, nbd = measure_with_reference(context, row,
                                              replace(row.load, uses_vhost_user=False))
    nbd_mean_ms = measurement.metrics["nbd_write_mean_ms"] = nbd.metrics["write_mean_ms"]
    measurement.metrics["mean_over_nbd"] = measurement.metrics["write_mean_ms"] / nbd_mean_ms
    return measurement


def measure_against_uniform(context: Context, row: Row) -> Measurement:
    measurement, uniform = measure_with_reference(context, row,
                                                  replace(row.load, pattern="uniform"))
    measurement.metrics["rate_over_uniform"] = (measurement.metrics["writes_per_second"]
                                                / uniform.metrics["writes_per_second"])
    return measurement


def measure_rate_sweep(context: Context, row: Row) -> Measurement:
    """Finds the closed-loop peak, then measures open loops at fractions of it."""
    context = replace(context, duration_seconds=context.duration_seconds / 6)
    points = []
    with start_cluster(context, row.topology) as cluster:
        measurement = measure_new_volumes(context, cluster, row.load)
        for fraction in SWEEP_RATE_FRACTIONS:
            load = replace(row.load, rate=fraction * measurement.metrics["writes_per_second"])
            point = measure_load(replace(context, warmup_seconds=0.5), cluster, load,
                                 build_volume_options(cluster, cluster.volume_names))
            add_floor_metrics(context, load, point)
            merge_conditions(measurement, point)
            measurement.metrics[f"p99_ms_at_{fraction:.0%}"] = point.metrics["write_p99_ms"]
            points.append(point.metrics)
        verify_replicas(cluster, measurement)
    measurement.details["sweep"] = points
    return measurement


def measure_flusher_overload(context: Context, row: Row) -> Measurement:
    """Starts the load on flushed journals, so that the series includes the onset of throttling."""
    with start_cluster(context, row.topology) as cluster:
        volumes = cluster.create_volumes(row.load)
        prefill_volumes(context, cluster, volumes,
                        compute_prefill_passes(context, cluster, row.load))
        cluster.wait_until_flushed()
        measurement = measure_load(replace(context, warmup_seconds=0), cluster, row.load,
                                   build_volume_options(cluster, volumes), is_plotted=True)
        verify_replicas(cluster, measurement)
    timeline = measurement.details["timeline"]
    rates = timeline["writes_per_second"][1:]  # The first window includes the connections' start.
    median_rate = statistics.median(rates)
    measurement.metrics["worst_window_over_median"] = min(rates) / median_rate if median_rate else 0
    measurement.metrics["peak_journal_fill"] = max(
        (sample["unflushed"] for sample in timeline["journal"]), default=0)
    measurement.conditions["flusher_fell_behind"] = measurement.metrics["peak_journal_fill"] > 0.4
    return measurement


def measure_against_device_rate(context: Context, row: Row) -> Measurement:
    measurement = measure_steady_load(context, row)
    with fio.create_devices(context, row.topology.medium, row.load) as devices:
        device_rate = fio.measure_journaled_write_rate(devices, row.load)
    measurement.metrics["device_writes_per_second"] = device_rate
    measurement.metrics["rate_over_device"] = measurement.metrics["writes_per_second"] / device_rate
    return measurement


def measure_against_device_latency(context: Context, row: Row) -> Measurement:
    measurement = measure_steady_load(context, row)
    with fio.create_devices(context, row.topology.medium, row.load) as devices:
        device_ms = fio.measure_synchronous_write_ms(devices)
    measurement.metrics["device_mean_ms"] = device_ms
    measurement.metrics["mean_over_device"] = measurement.metrics["write_mean_ms"] / device_ms
    return measurement


def measure_with_fio_client(context: Context, row: Row) -> Measurement:
    with start_cluster(context, row.topology) as cluster:
        volumes = cluster.create_volumes(row.load)
        prefill_volumes(context, cluster, volumes,
                        compute_prefill_passes(context, cluster, row.load))
        uris = [cluster.run_admin_command("volume", "uri", name).strip() for name in volumes]
        engines = [{"ioengine": "nbd", "uri": uri} for uri in uris]
        process_ids, first_status = cluster.get_process_ids(), cluster.sample_status()
        with cluster.record_status() as samples:
            metrics, cores = fio.run_client(context, row.load, engines, process_ids)
        measurement = Measurement(metrics=metrics)
        add_cpu_metrics(measurement, cores, process_ids)
        add_cluster_conditions(measurement, first_status,
                               list_attached_samples(context, first_status, samples))
        verify_replicas(cluster, measurement)
    return measurement


def measure_machine_limits(context: Context, row: Row) -> Measurement:
    directory = context.directories["disk"]
    metrics: dict[str, float] = json.loads(run_command([
        context.client_binary.with_name("walbd_unit_costs"), context.directories["tmpfs"],
        directory]))
    metrics["null_writes_per_second"] = extract_metrics(
        run_on_null_server(context, row.load))["writes_per_second"]
    metrics["null_depth_1_mean_ms"] = extract_metrics(
        run_on_null_server(context, Load(volume_count=1, depth=1)))["write_mean_ms"]
    with fio.create_devices(context, "disk", row.load) as devices:
        metrics["device_mean_ms"] = fio.measure_synchronous_write_ms(devices)
        metrics["device_writes_per_second"] = fio.measure_journaled_write_rate(devices, row.load)
    return Measurement(metrics=metrics)
