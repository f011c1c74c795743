"""P9, and P1 to P5 for clones and restored volumes, under faults. See also --soak-seconds."""

import contextlib
import functools
import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.cluster import MIB, SHARDED_NODE_SETTINGS
from harness.faults import start_cluster_with_injector
from harness.operations import RandomOperator
from harness.snapshot_operator import SnapshotOperator

pytestmark = pytest.mark.root

SHORT_RUN_SECONDS = 4
ROUND_SECONDS = 10
INTERRUPT_PROBABILITY = 0.15


def is_healthy(cluster):
    """Omits RandomOperator's scratch volumes, whose import may have failed."""
    result = cluster.run("status", "--json", check=False)
    if result.returncode != 0:
        return False
    status = json.loads(result.stdout)
    return (all(store["state"] == "up" for node in status["nodes"] for store in node["stores"])
            and all(volume["health"] == "ok" for volume in status["volumes"]
                    if not volume["name"].endswith("scratch")))


@contextlib.contextmanager
def run_in_threads(functions, stop_event):
    """Yields a function that raises the exception of a thread that has failed."""
    def raise_errors():
        for future in futures:
            if future.done():
                future.result()

    with ThreadPoolExecutor(len(functions)) as executor:
        futures = [executor.submit(function) for function in functions]
        try:
            yield raise_errors
        finally:
            stop_event.set()
    raise_errors()


def verify_volumes(cluster, injector, operators):
    cluster.wait_until(lambda: is_healthy(cluster), "the cluster has recovered")
    for operator in operators:
        for name in operator.list_volume_names():
            cluster.run("volume", "verify", name)
    counts = sum((operator.counts for operator in operators), Counter())
    print(json.dumps({"fault_counts": injector.fault_counts, "operation_counts": counts}))


def test_p9_holds_for_confined_gateways_under_short_faults(request, new_cluster, directory,
                                                           resources):
    injector = start_cluster_with_injector(new_cluster, directory, resources, {},
                                           are_gateways_confined=True, nodes=4,
                                           journal_size=8 * MIB, **SHARDED_NODE_SETTINGS)
    stop_event = threading.Event()
    operator = SnapshotOperator(new_cluster, directory / "a", stop_event)
    with run_in_threads([operator.run], stop_event):
        injector.run_round("none", request.config.getoption("--soak-seconds") or SHORT_RUN_SECONDS,
                           is_light=True)
    verify_volumes(new_cluster, injector, [operator])
    injector.assert_no_damage_reports()


@pytest.mark.parametrize("damage, node_count, volatile_cache",
                         [("none", 4, True), ("none", 3, False), ("disks", 5, True)])
def test_p9_holds_under_overlapping_faults(soak_seconds, new_cluster, directory, resources, damage,
                                           node_count, volatile_cache):
    def has_recovered():
        raise_errors()
        return is_healthy(cluster)

    cluster = new_cluster
    print("directory:", directory)
    injector = start_cluster_with_injector(
        cluster, directory, resources, {}, nodes=node_count, volatile_cache=volatile_cache,
        journal_size=random.choice([8, 16]) * MIB, max_shard_count=1, **SHARDED_NODE_SETTINGS)
    stop_event = threading.Event()
    operators = [SnapshotOperator(cluster, directory / name, stop_event, INTERRUPT_PROBABILITY)
                 for name in "abc"]
    # The split moves replicas out of the first shard.
    for node in injector.nodes:
        cluster.stop(node)
        with cluster.edit_config(node) as config:
            del config["node"]["max_shard_count"]
        cluster.start(node)
        injector.save_disk(node)
    root_operator = RandomOperator(functools.partial(cluster.run, check=False),
                                   [name for operator in operators for name in operator.root_names],
                                   stop_event)
    with run_in_threads([operator.run for operator in (*operators, root_operator)],
                        stop_event) as raise_errors:
        deadline = time.monotonic() + soak_seconds
        while time.monotonic() < deadline:
            time.sleep(3)  # Nodes publish progress beyond the saved disks.
            injector.run_round(damage, ROUND_SECONDS, is_light=random.random() < 0.6)
            cluster.wait_until(has_recovered, "the cluster has recovered under load")
            print(time.strftime("%T"), "healthy", flush=True)
            injector.save_disk(random.choice(injector.nodes))
    print(json.dumps({"command_counts": root_operator.success_counts}))
    verify_volumes(cluster, injector, operators)
    if damage != "disks":
        injector.assert_no_damage_reports()
