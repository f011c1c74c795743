"""check_deployment.py under long random sequences of overlapping faults. Needs --soak-seconds."""

import json
import random
import signal
import sys
import time
from pathlib import Path

import pytest

from harness.cluster import MIB
from harness.faults import GATEWAYS, ROUND_SECONDS, start_cluster_with_injector
from harness.processes import start_child, stop_child

pytestmark = pytest.mark.root

FUSE_NODES = ["node0", "node1"]  # The other nodes' stores are on tmpfs.
VOLUME_COUNT = 8
FUSE_VOLUME_IOPS = 500  # A rate per volume that a store on FUSE sustains.


def list_checked_volumes(status):
    """Omits scratch volumes: an etcd backup can restore the record of one without its replicas."""
    return [volume for volume in status["volumes"] if not volume["name"].endswith("scratch")]


def are_only_fuse_replicas_behind(status):
    nodes = {replica["node"] for volume in list_checked_volumes(status)
             for replica in volume["replicas"] if not replica["current"]}
    return bool(nodes) and nodes.issubset(FUSE_NODES)


def test_scratch_volume_without_replicas_does_not_prevent_rate_limit():
    assert are_only_fuse_replicas_behind({"volumes": [
        {"name": "check-0", "replicas": [{"node": FUSE_NODES[0], "current": False}]},
        {"name": "check-0-scratch", "replicas": [{"node": "node2", "current": False}]}]})


@pytest.fixture
def injector(soak_seconds, new_cluster, directory, resources, mount_power_cut_fs, node_count):
    # Three nodes have no room for the replacements of all of a store's replicas.
    store_size = "640M" if node_count == 3 else "2G"
    disks = {node: mount_power_cut_fs(node) for node in FUSE_NODES}
    return start_cluster_with_injector(new_cluster, directory, resources, disks, nodes=node_count,
                                       journal_size=random.choice([4, 16, 64]) * MIB,
                                       store_size=store_size)


@pytest.mark.parametrize("damage, node_count",
                         [("none", 5), ("disks", 5), ("disks", 3), ("etcd", 5)])
def test_promises_hold_under_overlapping_faults(injector, new_cluster, directory, soak_seconds,
                                                request, damage):
    def get_status():
        assert check.poll() is None, "check_deployment.py exited"
        result = cluster.run("status", "--json", check=False)
        return json.loads(result.stdout) if result.returncode == 0 else {"nodes": [], "volumes": []}

    def is_healthy():
        status = get_status()
        store_states = [store["state"] for node in status["nodes"] for store in node["stores"]]
        volume_states = [volume["health"] for volume in list_checked_volumes(status)]
        return (store_states == ["up"] * len(injector.nodes)
                and volume_states == ["ok"] * VOLUME_COUNT)

    def run_on_volumes(*arguments):
        return all(cluster.run("volume", *arguments, f"check-{index}", check=False).returncode == 0
                   for index in range(VOLUME_COUNT))

    def wait_for_recovery():
        limit_time = time.monotonic() + ROUND_SECONDS
        needs_limit = False

        def is_healthy_or_needs_limit():
            nonlocal needs_limit
            needs_limit = (time.monotonic() > limit_time
                           and are_only_fuse_replicas_behind(get_status()))
            return needs_limit or is_healthy()

        cluster.wait_until(is_healthy_or_needs_limit, "the cluster has recovered under full load")
        if needs_limit:
            # A disk that is far slower than its peers stays behind while the load exceeds its rate.
            print(time.strftime("%T"), "limiting the load")
            cluster.wait_until(
                lambda: run_on_volumes("set", "--iops", FUSE_VOLUME_IOPS) and is_healthy(),
                "every volume has three current replicas")
            cluster.wait_until(lambda: run_on_volumes("set", "--iops", 0),
                               "the rate limits are removed")

    cluster = new_cluster
    print("directory:", directory)
    uris = [template.format(cluster.directory / gateway) for template in
            ("nbd+unix:///{{volume}}?socket={}/nbd.sock", "vhost-user:{}/vhost/{{volume}}.sock")
            for gateway in GATEWAYS]
    check = start_child([
        *cluster.command_prefix, sys.executable, Path(__file__).with_name("check_deployment.py"),
        "--walbd", cluster.executable, "--config", cluster.get_config_path(), "--operator",
        "--directory", directory / "histories", "--volumes", VOLUME_COUNT, "--size", "24M",
        "--duration", 10 * soak_seconds + 3600, *(f"--uri={uri}" for uri in uris)])
    request.addfinalizer(lambda: stop_child(check))
    cluster.wait_until(is_healthy, "the volumes exist")
    for node in injector.nodes:
        injector.save_disk(node)
    deadline = time.monotonic() + soak_seconds
    while time.monotonic() < deadline:
        time.sleep(3)  # Nodes publish progress beyond the saved disks.
        injector.run_round(damage)
        start_time = time.monotonic()
        wait_for_recovery()
        print(time.strftime("%T"), f"healthy after {time.monotonic() - start_time:.1f} s")
        injector.save_disk(random.choice(injector.nodes))
    print(json.dumps({"fault_counts": injector.fault_counts}), flush=True)
    if damage == "etcd":
        # A handover that reached only one replica before a restore reopens when that one answers.
        cluster.wait_until(lambda: run_on_volumes("handover", "end"), "every handover has ended")
    check.send_signal(signal.SIGUSR1)
    assert check.wait() == 0
    if damage != "disks":
        injector.assert_no_damage_reports()
