"""The rows in which fio writes databases' logs beside the page bursts of their checkpoints."""

from dataclasses import replace
from itertools import cycle

from . import fio
from .cluster import Cluster, start_cluster
from .model import MIB, Context, Measurement, Row
from .steady_state import (add_cluster_conditions, compute_prefill_passes, list_attached_samples,
                           prefill_volumes, verify_replicas)

LOG_FRACTION = 1 / 16  # Of a database's volume.
# Most writes share their first block with the previous one.
LOG_JOB: fio.Job = {"rw": "write", "bsrange": "512-3k", "iodepth": 1, "thinktime": "5ms"}
CHECKPOINT_JOB: fio.Job = {"rw": "randwrite", "bssplit": "8k/50:16k/50", "norandommap": 1,
                           "thinktime_blocks": 2048, "thinktime": "500ms"}


def list_uris(cluster: Cluster, volumes: list[str]) -> list[str]:
    return [cluster.run_admin_command("volume", "uri", name, "--gateway", gateway).strip()
            for name, gateway in zip(volumes, cycle(cluster.list_gateway_names()))]


def build_job_group(context: Context, uris: list[str], job: fio.Job) -> list[fio.Job]:
    """Returns `job` for each of `uris`. fio reports them together."""
    timing = fio.build_timing_options(context.warmup_seconds, context.duration_seconds)
    return [{"ioengine": "nbd", "uri": uri, **job, **timing, "new_group": int(index == 0)}
            for index, uri in enumerate(uris)]


def measure_logs_beside_checkpoints(context: Context, row: Row) -> Measurement:
    """Each database has a log on the volume of its pages, and another on a separate volume."""
    load = row.load
    log_mib = max(1, int(load.volume_mib * LOG_FRACTION))
    log_job: fio.Job = {**LOG_JOB, "size": log_mib * MIB}
    checkpoint_job: fio.Job = {**CHECKPOINT_JOB, "iodepth": load.depth, "offset": log_mib * MIB,
                               "size": (load.volume_mib - log_mib) * MIB}
    with start_cluster(context, row.topology) as cluster:
        volumes = cluster.create_volumes(load)
        log_volumes = cluster.create_volumes(replace(load, volume_mib=log_mib))
        prefill_volumes(context, cluster, volumes + log_volumes,
                        compute_prefill_passes(context, cluster, load))
        cluster.wait_until_flushed()
        uris = list_uris(cluster, volumes)
        jobs = [*build_job_group(context, uris, log_job),
                *build_job_group(context, list_uris(cluster, log_volumes), log_job),
                *build_job_group(context, uris, checkpoint_job)]
        first_status = cluster.sample_status()
        with cluster.record_status() as samples:
            reports = fio.run_fio(jobs)
        measurement = Measurement(metrics={
            f"{group}_{name}": value
            for group, report in zip(("log", "separate_log", "page"), reports, strict=True)
            for name, value in fio.extract_metrics(report).items()})
        add_cluster_conditions(measurement, first_status,
                               list_attached_samples(context, first_status, samples))
        verify_replicas(cluster, measurement)
    return measurement
