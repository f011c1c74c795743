"""Small runs of bench/run's rows with many hosts. They check function, and no speed."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from harness.ports import reserve_ports

BENCH_DIRECTORY = Path(__file__).parents[2] / "bench"
VOLUME_COUNT = 6


@pytest.fixture
def run_row(executable, directory):
    def run(name, *options):
        with reserve_ports() as base_port:
            process = subprocess.run(
                [str(argument) for argument in (
                    sys.executable, "-B", BENCH_DIRECTORY / "run", name, "--walbd",
                    f"new={executable}", "--base-port", base_port, "--tmpfs-directory", directory,
                    "--output-directory", directory, "--shrink", VOLUME_COUNT, "--quick",
                    "--duration", 1, "--warmup", 0.5, *options)],
                capture_output=True, text=True, check=False)
        assert process.returncode == 1, process.stdout + process.stderr
        [result] = json.loads((directory / "results.json").read_text())["rows"][name]["runs"]["new"]
        assert result["error"] is None
        assert not result["conditions"]["defined_size"]
        load_conditions = () if name.startswith("tail-") else ("connection_per_volume",
                                                               "all_processes_counted")
        read_conditions = () if name == "tail-databases" else ("reads_verified",)  # It only writes.
        for condition in (*read_conditions, *load_conditions):
            assert result["conditions"][condition], condition
        is_one_node = name.startswith(("node-", "full-node-"))
        assert is_one_node or result["conditions"]["replicas_identical"]
        assert not list(directory.glob("walbd-bench-*"))
        return result, process.stdout.splitlines()[-1]

    return run


def test_search_reports_a_rate_only_within_the_latency_limit(run_row):
    result, headline = run_row("hosts-p99")
    metrics = result["metrics"]
    rate = metrics["writes_per_second_at_1_ms"]
    assert rate == 0 or (rate == metrics["writes_per_second"] and metrics["write_p99_ms"] <= 1)
    assert len({step["offered_writes_per_second"] for step in result["details"]["steps"]}) >= 7
    assert headline.startswith("headline row=hosts-p99 system=new problems=defined_size")
    assert headline.endswith(f" writes_per_second_at_1_ms={rate:.3f}")


def test_fixed_rate_runs_a_command_beside_the_measurement(run_row, directory):
    result, _ = run_row("hosts-25k", "--rate", 700, "--during",
                        f"ps -o comm= -p $NODE_PIDS > {directory}/names")
    assert len((directory / "names").read_text().split()) == 3
    assert not result["conditions"]["journal_wrapped"]
    [step] = result["details"]["steps"]
    assert step["offered_writes_per_second"] == 700
    assert 0 < step["reads_per_second"] < step["writes_per_second"] < 1400
    assert result["metrics"]["floor_write_p99_ms"] > 0


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_single_node_is_pinned_and_serves_checked_reads(run_row, directory):
    result, _ = run_row("node-p99", "--rate", 700, "--node-cores", 1, "--client-cores", 1,
                        "--during", f"taskset -cp $NODE_PIDS > {directory}/cores")
    assert (directory / "cores").read_text().split()[-1] == str(min(os.sched_getaffinity(0)))
    assert result["details"]["cores_by_process"].keys() == {"node0"}
    metrics = result["metrics"]
    assert 0 < metrics["reads_per_second"] < metrics["writes_per_second"] < 1400
    assert metrics["write_p99.5_ms"] >= metrics["write_p99_ms"] > 0
    assert metrics["device_bytes_per_replica_byte"] > 1


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_full_node_regenerates_checked_blocks_after_a_restart(run_row):
    result, _ = run_row("full-node-p99", "--rate", 700, "--node-cores", 1, "--client-cores", 1)
    metrics = result["metrics"]
    assert 0 < metrics["reads_per_second"] < metrics["writes_per_second"] < 1400
    assert metrics["device_reads_per_read"] > 1


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_sustained_row_reports_the_resident_memory_of_each_step(run_row):
    result, _ = run_row("full-node-sustained", "--rate", 700, "--node-cores", 1,
                        "--client-cores", 1)
    last_step = result["details"]["steps"][-1]
    assert last_step["offered_writes_per_second"] == 700
    assert result["metrics"]["resident_gib"] == last_step["resident_gib"] > 0


@pytest.mark.parametrize("name", [
    "processes-closed-16k", pytest.param("loop-hosts-closed", marks=pytest.mark.root)])
def test_closed_loop_reports_cpu_per_write(run_row, name):
    metrics = run_row(name)[0]["metrics"]
    microseconds = 3 * metrics["node_us_per_replica_write"] + metrics["gateway_us_per_write"]
    assert 0 < microseconds * metrics["writes_per_second"] / 1e6 <= metrics["server_cores"] * 1.001
    assert ("device_writes_per_second" in metrics) == name.startswith("loop")


@pytest.mark.parametrize("capacity, noisy_probe_count, expected_minimum", [
    (30_000, 1, 28_500), (4000, 1, 3100), (30_000, 2, 28_500), (130_000, 0, 124_000)])
def test_search_tolerates_noise_and_a_low_upper_bound(capacity, noisy_probe_count,
                                                      expected_minimum):
    """Its own process imports the benchmark's `harness`, which has the name of this suite's."""
    program = f"""
from harness.many_hosts import search_rate
from harness.model import Measurement
rates = []
def measure(rate):
    rates.append(rate)
    p99_ms = 5 if len(rates) <= {noisy_probe_count} else rate / {capacity}
    return Measurement(dict(rate=rate, write_p99_ms=p99_ms, unsent_fraction=0),
                       dict(replicas_current=True))
print(search_rate(100_000, measure, measure).metrics["rate"])
"""
    output = subprocess.check_output([sys.executable, "-B", "-c", program], cwd=BENCH_DIRECTORY)
    assert expected_minimum <= float(output) <= capacity


@pytest.mark.parametrize("options, expected_count", [([], 1), (["--connection-per-volume"], 5)])
def test_connections_of_a_gateway_to_each_store(new_cluster, options, expected_count):
    cluster = new_cluster
    cluster.run_dev("up", "--no-start", "--base-port", cluster.base_port, "--journal-size", "16M",
                    *options)
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["threads"] = 1
    cluster.start_all()
    command = [cluster.executable, "bench", "--config", cluster.get_config_path(), "--create", "5",
               "--size", "1M", "--prefill", "--steps"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True) as bench:
        assert "idle\n" in bench.stderr
        for node in ("node0", "node1", "node2"):
            address = cluster.read_config(node)["node"]["stores"][0]["listen"]
            sockets = subprocess.check_output(["ss", "-Htnp", "dst", address], text=True)
            assert sockets.count(f"pid={cluster.get_pid('gateway0')},") == expected_count
        _, stderr = bench.communicate("100 0 fast\n")
    assert bench.returncode == 1 and "'100 0 fast' is not 'RATE WARMUP DURATION'" in stderr


@pytest.mark.parametrize("name, metric", [
    ("tail-bulk-read", "bulk_mib_per_second"), ("tail-overload-writes", "rate_over_peak"),
    ("tail-overload-reads", "rate_over_peak"), ("tail-databases", "log_write_p99_ms"),
    pytest.param("tail-slow-30", "p99_over_control", marks=pytest.mark.root),
    pytest.param("tail-cut-off", "control_stall_ms", marks=pytest.mark.root)])
def test_tail_row_reports_its_metric_and_checks_the_data(run_row, name, metric):
    result, _ = run_row(name, "--rate", 700)
    assert result["metrics"][metric] > 0


def test_combined_row_lowers_an_overloaded_rate_and_measures_each_control_once():
    program = """
from types import SimpleNamespace
from harness import tails
from harness.model import Load, Measurement
rates = []
def run_control(load, rate):
    rates.append(rate)
    return {"writes": {"per_second": min(rate, 3000), "latency_ms": {"p99": rate / 100}},
            "reads": {"per_second": 0}}
tails.run_control, tails.wait_until_healthy = run_control, lambda cluster: None
load = tails.ControlledLoad(SimpleNamespace(
    cluster=None, load=Load(), context=SimpleNamespace(duration_seconds=1, write_rate=4000)))
def compare(load):
    return Measurement({"rate": load.find_sustained_rate(load.compute_default_rate(), 0.5)})
assert tails.compare_all({"a": compare, "b": compare}, load).metrics == {"a/rate": 1000,
                                                                         "b/rate": 1000}
assert rates == [4000, 2000, 1000]
"""
    subprocess.run([sys.executable, "-B", "-c", program], cwd=BENCH_DIRECTORY, check=True)
