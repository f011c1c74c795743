"""D23: a migration that completes during an outage of etcd keeps the guest's disk working."""

import pytest

from test_vm_switchover import start_handover

pytestmark = pytest.mark.cluster_options(gateways=2)


def test_destination_writes_after_the_source_exits(cluster, hosts):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    cluster.kill("etcd0")
    source.write(0, "b")
    source.migrate_to(destination, uri)
    source.kill()
    request = destination.submit_write(0, "c")
    destination.wait_for(request)
