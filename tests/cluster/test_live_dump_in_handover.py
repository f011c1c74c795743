"""V12: the source's memory is copied to a file while a handover's destination awaits the guest."""

import pytest

from harness.known_issues import parametrize_trigger

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@parametrize_trigger("dumps_memory", "journal/bugs/live_dump_fences_destination.md")
def test_migration_follows_a_live_dump(cluster, hosts, dumps_memory):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    cluster.wait_until(lambda: f"VM process {destination.pid}" in hosts.run_volume("info"),
                       "the destination is recorded")
    if dumps_memory:
        source.start_migration("exec:cat >/dev/null")
        source.wait_for_migration("completed")
        source.execute("cont")
    source.write(0, "b")
    source.migrate_to(destination, uri)
    source.kill()
    request = destination.submit_write(0, "c")
    hosts.assert_request_completes(destination, request)
