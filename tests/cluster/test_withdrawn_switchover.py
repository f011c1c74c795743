"""A destination's forced attach that is delayed until the source has withdrawn its switchover."""

import time

import pytest

from harness.cluster import NODES

pytestmark = pytest.mark.cluster_options(gateways=2)


@pytest.mark.parametrize("front_end", ["vhost-user"])
@pytest.mark.parametrize("qemu_version", [10], indirect=True)
def test_delayed_destination_does_not_fence_a_resumed_source(cluster, hosts, qemu_version):
    source = hosts.start_owner()
    source.fill_memory()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "it is recorded")
    source.migrate_to(destination, uri)
    destination.read(0)
    time.sleep(1)  # gateway0 records the switchover.
    # The next process of gateway0 sees a pre-copy, and no resume.
    cluster.kill("gateway0")
    source.execute("cont")
    source.start_migration("exec:cat >/dev/null", bytes_per_second=1 << 20)
    source.wait_for_migration("active")
    # gateway1 is paused between its request for a sample and the replies.
    cluster.pause(*NODES)
    request = destination.submit_write(0, "x")
    time.sleep(0.2)
    cluster.pause("gateway1")
    cluster.resume(*NODES)
    cluster.start("gateway0")
    source.write(0, "b")
    cluster.resume("gateway1")
    destination.assert_blocked(request)
    assert source.read(0) == "b"
