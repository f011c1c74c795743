"""P7: a VM starts after the switch, while one store has version 1 and another node is down."""

import contextlib

import pytest

from harness.attachments import VmHosts
from test_full_store_at_switch_with_node_down import volume  # noqa: F401

pytestmark = [pytest.mark.root, pytest.mark.parametrize("is_full_at_switch", [False, True])]


@pytest.fixture
def hosts(new_cluster, volume, directory):  # noqa: F811
    with contextlib.closing(VmHosts(new_cluster, volume, directory, "vhost-user")) as hosts:
        yield hosts


def test_vm_writes_only_with_a_record(new_cluster, hosts, is_full_at_switch):
    owner = hosts.start_vm()
    request = owner.submit_write(0, "b")
    if is_full_at_switch:
        owner.assert_blocked(request)
        new_cluster.start("node2")
    owner.wait_for(request)
    new_cluster.kill("gateway0")
    hosts.assert_deletion_is_refused(owner)
