"""A vhost-user device that may not have its volume does not block QEMU's main loop."""

import pytest

from harness.access import start_confined_cluster
from harness.scripted_vm import get_start_error

pytestmark = pytest.mark.parametrize("front_end", ["vhost-user"])


@pytest.fixture
def cluster(new_cluster):
    return start_confined_cluster(new_cluster)


def test_qemu_fails_to_start_without_a_grant(cluster, hosts, qemu_version):
    hosts.run_volume("attach", "--to", "gateway0")
    arguments = hosts.get_arguments()
    hosts.run_volume("detach")
    get_start_error(arguments)
    assert "is not granted to gateway gateway0" in cluster.read_log("gateway0")


def test_fenced_qemu_with_a_request_in_flight_can_stop(cluster, hosts, qemu_version):
    hosts.run_volume("attach", "--to", "gateway0")
    vm = hosts.start_owner()
    cluster.pause("node0", "node1")
    request = vm.submit_write(0, "x")
    vm.wait_for(vm.submit_flush())  # The gateway has fetched the write.
    cluster.kill("gateway0")
    cluster.resume("node0", "node1")
    hosts.run_volume("takeover", "--to", "gateway0", "--yes")
    cluster.start("gateway0")
    hosts.wait_until_waiting(vm)
    vm.execute("stop")
    assert request not in vm.list_completions()
