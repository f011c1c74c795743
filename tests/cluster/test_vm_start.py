"""A vhost-user VM that starts while etcd or a node is down."""

import pytest

from harness.cluster import NODES
from harness.scripted_vm import get_start_error

pytestmark = pytest.mark.parametrize("front_end", ["vhost-user"])


def test_new_device_fails_without_etcd(cluster, hosts):
    arguments = hosts.get_arguments()
    cluster.kill("etcd0")
    get_start_error(arguments)
    assert "etcd did not report the volume's size" in cluster.read_log("gateway0")


def test_handover_end_waits_for_the_registration_of_a_restored_vm(cluster, hosts, directory):
    saved_vm = hosts.start_owner()
    saved_vm.start_migration(f"exec:cat >{directory}/state")
    saved_vm.wait_for_migration("completed")
    saved_vm.terminate_process()
    hosts.wait_until_free()
    cluster.kill(*NODES)
    cluster.start(*NODES[:2])
    hosts.run_volume("handover", "start", "--to", "gateway0")
    vm = hosts.start_vm(arguments=["-incoming", f"exec:cat {directory}/state"])
    vm.wait_for_migration("completed")
    hosts.run_volume("handover", "end")
    assert vm.read(0) == "a"
