"""V17: a migration that completes during a restart of the source's gateway keeps its disk."""

import time

import pytest

from harness.scripted_vm import BLOCKED_SECONDS
from test_vm_switchover import start_handover

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@pytest.mark.parametrize("restarts_first", [
    False,
    pytest.param(True, marks=pytest.mark.xfail(
        raises=AssertionError, strict=False, reason="the source counts as resumed")),
], ids=["control", "trigger"])
def test_queued_writes_of_a_migrated_source_fence_nothing(cluster, hosts, qemu_version,
                                                          restarts_first):
    hosts.run_volume("set", "--iops", "50")  # The queued writes take longer than one poll.
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    cluster.stop("gateway0")
    requests = [source.submit_write(block, "b") for block in range(28)]
    source.migrate_to(destination, uri)
    if not restarts_first:
        source.kill()
    cluster.start("gateway0")
    time.sleep(BLOCKED_SECONDS)
    if restarts_first:
        assert source.execute("query-status")["status"] == "postmigrate"
        source.kill()
    time.sleep(BLOCKED_SECONDS)
    assert not hosts.volume.get_info()["waiting_vms"]
    assert set(requests) <= set(destination.list_completions())
    destination.write(0, "c")
