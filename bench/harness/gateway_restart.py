"""The row in which a gateway restarts under load."""

import signal
import time

from .cluster import Cluster, start_cluster
from .load_generator import extract_metrics, start_load
from .model import Context, Measurement, Row
from .processes import run_command
from .steady_state import build_checked_options, verify_replicas, were_all_reads_verified

GATEWAY_NAME = "gateway0"


def restart_gateway(cluster: Cluster) -> None:
    """Restarts it in place, if its release can."""
    if "--check" in run_command([cluster.binary, "gateway", "--help"]):
        cluster.send_signal(GATEWAY_NAME, signal.SIGUSR2)
    else:
        cluster.run_dev_command("stop", GATEWAY_NAME)
        cluster.run_dev_command("start", GATEWAY_NAME)


def measure_planned_restart(context: Context, row: Row) -> Measurement:
    with start_cluster(context, row.topology) as cluster:
        options = build_checked_options(context, cluster, row.load,
                                        cluster.create_volumes(row.load))
        timing = ["--warmup", context.warmup_seconds, "--duration", context.duration_seconds + 2]
        with start_load(context, row.load, [*options, *timing]) as generator:
            generator.wait_for_stage("measure")
            time.sleep(context.duration_seconds / 4)
            restart_gateway(cluster)
            report = generator.wait_for_report()
        log = (cluster.directory / GATEWAY_NAME / "log").read_text(errors="replace")
        measurement = Measurement(
            metrics={**extract_metrics(report), "reconnect_count": report["reconnect_count"]},
            conditions={"reads_verified": were_all_reads_verified(report),
                        "gateway_restarted": log.count("is ready") == 2})
        verify_replicas(cluster, measurement)
    return measurement
