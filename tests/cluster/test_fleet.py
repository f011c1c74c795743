"""A small run of bench/fleet. It checks counts and correctness, and no durations."""

import json
import subprocess
import sys
from pathlib import Path

from harness.ports import reserve_ports

FLEET_COMMAND = Path(__file__).parents[2] / "bench" / "fleet"
NODE_COUNT = 12
VOLUME_COUNT = 800
DURATION_SECONDS = 2
# A node publishes its progress at most once a second, and a window may cut two intervals.
MAX_PUBLICATIONS_PER_SECOND = NODE_COUNT * (DURATION_SECONDS + 1) / DURATION_SECONDS


def run_fleet(*arguments):
    return subprocess.run([sys.executable, FLEET_COMMAND, *map(str, arguments)],
                          capture_output=True, text=True, check=False)


def test_fleet_survives_the_loss_of_a_node_a_rack_and_every_process(executable, directory):
    with reserve_ports() as base_port:
        process = run_fleet(
            "--walbd", executable, "--base-port", base_port, "--tmpfs-directory", directory,
            "--output-directory", directory, "--nodes", NODE_COUNT, "--nodes-per-rack", 3,
            "--volumes", VOLUME_COUNT, "--duration", DURATION_SECONDS)
    assert process.returncode == 0, process.stdout + process.stderr
    results = json.loads((directory / "results.json").read_text())
    assert results["conditions"] == dict.fromkeys([
        "all_created", "replicas_in_three_racks", "healthy_when_attached",
        "low_load_reads_verified", "degraded_while_node_down", "degraded_while_rack_down",
        "load_reads_verified", "one_reconnect_per_volume", "busiest_replicas_identical"], True)
    metrics = results["metrics"]
    assert metrics["replica_imbalance_percent"] <= 10
    assert metrics["rack_down_requests_per_second"] > 0
    # Without batching, a creation takes three requests.
    assert metrics["create_etcd_requests"] < VOLUME_COUNT
    assert 0 < metrics["load_etcd_transactions_per_second"] <= MAX_PUBLICATIONS_PER_SECOND


def test_fleet_refuses_fewer_than_three_racks():
    process = run_fleet("--nodes", 40)
    assert process.returncode == 2
    assert "--nodes 40 is less than three racks of --nodes-per-rack 20" in process.stderr
