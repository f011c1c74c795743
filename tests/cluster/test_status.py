"""`status` names what blocks I/O or stops the control plane, and `--check` then fails."""

import contextlib
import re

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.etcd import run_etcdctl
from harness.processes import start_child, stop_child
from harness.volume import connect


def wait_for_failed_check(cluster, pattern):
    def has_failed():
        result = cluster.run("status", "--check", check=False)
        return result.returncode == 1 and re.search(pattern, result.stdout)

    cluster.wait_until(has_failed, f"status --check fails and prints {pattern}")


def wait_for_passed_check(cluster):
    cluster.wait_until(lambda: cluster.run("status", "--check", check=False).returncode == 0,
                       "status --check passes")


@pytest.mark.root
@pytest.mark.parametrize("is_attached", [True, False], ids=["request", "attach"])
def test_gateway_without_a_path_to_a_quorum(new_cluster, network, create_volume, is_attached):
    uri = create_volume().get_uri()
    with contextlib.ExitStack() as stack:
        if is_attached:
            client = stack.enter_context(connect(uri))
            client.pread(BLOCK_SIZE, 0)
        network.partition(["gateway0"], ["node0", "node1"])
        stack.callback(network.heal)
        if is_attached:
            client.aio_pwrite(nbd.Buffer(BLOCK_SIZE), 0)
        else:
            stack.callback(stop_child, start_child(["nbdcopy", uri, "null:"]))
        address = re.escape(network.get_address("node0"))
        wait_for_failed_check(new_cluster, f"volume0 on gateway0.*\\n.*{address}")
        network.heal()
        wait_for_passed_check(new_cluster)


def test_etcd_at_its_quota(new_cluster):
    new_cluster.configure()
    with (new_cluster.directory / "etcd0" / "etcd.yml").open("a") as file:
        file.write(f"quota-backend-bytes: {2 * MIB}\n")
    new_cluster.start_all()
    wait_for_passed_check(new_cluster)
    new_cluster.wait_until(lambda: "space exceeded" in run_etcdctl(
        new_cluster, "", "put", "/filler", "x" * 100_000).stderr, "etcd raises its alarm")
    wait_for_failed_check(new_cluster, "etcd.*NOSPACE")
    assert new_cluster.get_status()["health"] == "degraded"


def test_no_controller(cluster):
    wait_for_passed_check(cluster)
    cluster.stop("controller0")
    wait_for_failed_check(cluster, "no controller is running")
