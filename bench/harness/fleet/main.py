"""The command line of bench/fleet."""

import argparse
import json
import time
from dataclasses import asdict
from pathlib import Path

from ..cluster import Cluster
from ..machine import BUILD_DIRECTORY, create_scratch_directory, describe_machine, save_logs
from ..model import BenchmarkError, Context, Json, Measurement, Target, Topology
from ..processes import run_cleanup, run_program
from .scenario import FleetScenario, FleetSize

STORE_SIZE = "24T"  # Sparse. It holds 200 replicas of 100 GiB with room for replacements.
VOLUMES_PER_NODE = 200 / 3
VOLUMES_PER_GATEWAY = 5000
TARGETS = (
    Target("create_seconds", maximum=60),
    Target("idle_status_seconds", maximum=1),
    Target("load_status_seconds", maximum=1),
    Target("paused_status_seconds", maximum=1),
    Target("rack_down_status_seconds", maximum=1),
    Target("replica_imbalance_percent", maximum=10),
    Target("node_down_stall_ms", maximum=100),
    Target("rack_down_stall_ms", maximum=100),
    Target("rack_recovery_stall_ms", maximum=100),
    Target("restart_serving_seconds", maximum=60),
)


def build_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description="Measures a large cluster on this machine.")
    add = parser.add_argument
    add("--nodes", type=int, default=60, help="default: 60")
    add("--nodes-per-rack", type=int, default=20, help="default: 20")
    add("--volumes", type=int, help="of 100 GiB (default: 200 replicas a node)")
    add("--attached", type=int, help="volumes with a client (default: all)")
    add("--gateways", type=int, help="default: one per 5,000 of those, and at least 2")
    add("--rate", type=float, help="requests/s in total (default: a quarter of those)")
    add("--duration", type=float, default=10, help="seconds per measurement (default: 10)")
    add("--journal-size", default="8M", help="default: 8M")
    add("--walbd", type=Path, default=BUILD_DIRECTORY / "walbd", help="default: build/walbd")
    add("--tmpfs-directory", type=Path, default=Path("/dev/shm"), help="default: /dev/shm")
    add("--output-directory", type=Path, default=BUILD_DIRECTORY / "fleet-results",
        help="default: build/fleet-results")
    add("--base-port", type=int, help="first of the loopback ports (default: free ports)")
    return parser


def parse_size(parser: argparse.ArgumentParser, arguments: argparse.Namespace) -> FleetSize:
    for name in ("nodes", "nodes_per_rack", "volumes", "attached", "gateways", "rate", "duration"):
        value = getattr(arguments, name)
        if value is not None and not value > 0:
            parser.error(f"--{name.replace('_', '-')} {value} is not positive")
    volume_count = arguments.volumes or round(arguments.nodes * VOLUMES_PER_NODE)
    attached_count = min(arguments.attached or volume_count, volume_count)
    gateway_count = arguments.gateways or max(2, -(-attached_count // VOLUMES_PER_GATEWAY))
    if arguments.nodes < 3 * arguments.nodes_per_rack:
        parser.error(f"--nodes {arguments.nodes} is less than three racks of "
                     f"--nodes-per-rack {arguments.nodes_per_rack}")
    if attached_count < gateway_count:
        parser.error(f"{attached_count} attached volumes are fewer than --gateways {gateway_count}")
    return FleetSize(arguments.nodes, arguments.nodes_per_rack, volume_count, attached_count,
                     gateway_count, arguments.rate or attached_count / 4)


def measure_fleet(arguments: argparse.Namespace, size: FleetSize, directory: Path) -> Measurement:
    """Returns the metrics up to the first error."""
    binary = arguments.walbd.resolve()
    context = Context(binary, binary, {"tmpfs": directory}, arguments.duration, 0,
                      arguments.base_port)
    cluster = Cluster(binary, directory / "cluster", Topology(gateway_count=size.gateway_count))
    port_options = ["--base-port", arguments.base_port] if arguments.base_port else []
    measurement = Measurement()
    start_time = time.monotonic()
    try:
        cluster.run_dev_command(
            "up", "--nodes", size.node_count, "--nodes-per-rack", size.nodes_per_rack,
            "--gateways", size.gateway_count, "--journal-size", arguments.journal_size,
            "--store-size", STORE_SIZE, *port_options)
        measurement.metrics["first_start_seconds"] = time.monotonic() - start_time
        FleetScenario(context, cluster, size, measurement).run()
    except (BenchmarkError, OSError) as error:
        measurement.error = str(error)
    finally:
        if cluster.config_path.exists():
            run_cleanup(lambda: cluster.run_dev_command("down"))
    return measurement


def print_summary(measurement: Measurement) -> None:
    targets = {target.metric: target for target in TARGETS}
    for name, value in measurement.metrics.items():
        target = targets.get(name)
        verdict = target and f"{'met' if target.is_met(value) else 'MISSED'}: {target.maximum}"
        print(f"{name:<42}{value:>12.3f}  {verdict or ''}".rstrip())
    for name in measurement.list_failed_conditions():
        print(f"FAILED {name}")
    if measurement.error:
        print(f"ERROR {measurement.error}")


def run_fleet(arguments: argparse.Namespace, size: FleetSize) -> int:
    results: Json = {"size": asdict(size),
                     "machine": describe_machine({"tmpfs": arguments.tmpfs_directory})}
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with create_scratch_directory(arguments.tmpfs_directory) as directory:
        measurement = measure_fleet(arguments, size, directory)
        has_failed = bool(measurement.error or measurement.list_failed_conditions())
        if has_failed:
            save_logs(directory, arguments.output_directory / "logs")
    results |= {"metrics": measurement.metrics, "conditions": measurement.conditions,
                "error": measurement.error}
    (arguments.output_directory / "results.json").write_text(json.dumps(results, indent=2) + "\n")
    print_summary(measurement)
    return int(has_failed)


def main() -> int:
    """Returns 0 if every condition holds, whether or not the targets were met."""
    parser = build_parser()
    arguments = parser.parse_args()
    size = parse_size(parser, arguments)
    return run_program("bench/fleet", lambda: run_fleet(arguments, size))
