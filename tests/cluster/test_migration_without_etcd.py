"""D23: a migration that completes during an outage of etcd keeps the guest's disk working."""

import time

import pytest

from harness.scripted_vm import BLOCKED_SECONDS
from test_vm_switchover import start_handover

pytestmark = pytest.mark.cluster_options(gateways=2)


@pytest.mark.parametrize("front_end", [
    "vhost-user",
    pytest.param("nbd", marks=pytest.mark.xfail(
        raises=AssertionError, strict=False, reason="the source's release needs etcd")),
])
def test_destination_writes_after_the_source_exits(cluster, hosts, front_end):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    cluster.kill("etcd0")
    source.write(0, "b")
    source.migrate_to(destination, uri)
    source.kill()
    request = destination.submit_write(0, "c")
    if front_end == "nbd":  # Shorter than the timeout of wait_for.
        time.sleep(3 * BLOCKED_SECONDS)
        assert request in destination.list_completions()
    destination.wait_for(request)
