"""V17: a migration that runs entirely while the source's gateway is down keeps the disk."""

import pytest

from test_vm_switchover import start_handover, start_recorded_destination

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@pytest.mark.parametrize("stops_in_pre_copy", [
    False,
    pytest.param(True, marks=pytest.mark.xfail(
        raises=AssertionError, strict=True, reason="the first migration's flag stays set")),
], ids=["control", "trigger"])
def test_guest_migrates_after_a_cancelled_migration(cluster, hosts, qemu_version,
                                                    stops_in_pre_copy):
    source = hosts.start_owner()
    source.fill_memory()
    destination, uri = start_handover(hosts)
    source.start_migration(uri, bytes_per_second=1 << 20)
    source.wait_for_migration("active")
    source.write(0, "b")
    if stops_in_pre_copy:
        cluster.kill("gateway0")
    source.execute("migrate_cancel")
    source.wait_for_migration("cancelled")
    destination.kill()
    cluster.wait_until(lambda: not hosts.volume.get_info()["destination"], "it is removed")
    if not stops_in_pre_copy:
        source.write(1, "b")
        cluster.kill("gateway0")
    destination, uri = start_recorded_destination(hosts)
    source.migrate_to(destination, uri)
    source.kill()
    request = destination.submit_write(0, "c")
    cluster.wait_until(lambda: request in destination.list_completions()
                       or "may lack data" in hosts.run_volume("info"), "the gateway decides")
    assert request in destination.list_completions()
