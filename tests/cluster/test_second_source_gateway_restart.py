"""V17: a migrated VM keeps its disk if the source's gateway restarts twice."""

import pytest

from harness.known_issues import parametrize_trigger
from test_vm_switchover import start_handover

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"]),
              pytest.mark.parametrize("qemu_version", [10], indirect=True)]


@parametrize_trigger("restarts_again", "the rest of the backlog counts as new requests")
def test_backlog_of_a_stopped_source_fences_nothing(cluster, hosts, qemu_version, restarts_again):
    hosts.run_volume("set", "--iops", "3")  # The source's writes outlast the second restart.
    source = hosts.start_owner()
    destination, uri = start_handover(hosts, arguments=["-S"])
    cluster.stop("gateway0")
    requests = [source.submit_write(block, "b") for block in range(28)]
    source.migrate_to(destination, uri)
    cluster.start("gateway0")
    source.wait_for(requests[0])
    destination.execute("cont")
    cluster.wait_until(hosts.volume.is_destination_waiting, "the destination's write waits")
    if restarts_again:
        hosts.restart_gateway()
    source.wait_for(requests[-1])
    assert source.execute("query-status")["status"] == "postmigrate"
    source.kill()
    cluster.wait_until(
        lambda: (hosts.volume.get_info()["attachment"] or {}).get("process_id") == destination.pid
        or "detached from this VM" in cluster.read_log("gateway1"),
        "the destination has the volume or is fenced")
    assert "detached from this VM" not in cluster.read_log("gateway1")
