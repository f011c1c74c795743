"""P7: a guest that ran before `force-recover` does not get the volume by a migration."""

import pytest

from harness.cluster import NODES
from harness.known_issues import parametrize_trigger

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


def migrate_after_recovery(cluster, hosts, survivor_misses_attach):
    """Migrates a VM whose write of "b" a forced recovery has lost. Returns both of its QEMUs."""
    hosts.write_from_other_vm("a")
    source = None if survivor_misses_attach else hosts.start_owner()
    hosts.volume.wait_until_healthy()
    cluster.stop("node2")
    source = source or hosts.start_owner()
    source.write(0, "b")
    cluster.stop("node0", "node1")
    for node in "node0", "node1":
        cluster.get_store_path(node).unlink()
    cluster.start(*NODES)
    hosts.run_volume("force-recover", "--yes")
    hosts.wait_until_waiting(source)
    hosts.volume.wait_until_healthy()

    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    return source, destination


def kill_source(cluster, hosts, source):
    source.kill()
    cluster.wait_until(
        lambda: (hosts.volume.get_info()["attachment"] or {}).get("process_id") != source.pid,
        "the source's attachment has ended")


def assert_only_new_vm_reads(hosts, destination):
    destination.assert_blocked(destination.submit_read(0))
    destination.kill()
    assert hosts.start_vm("gateway1").read(0) == "a"


@parametrize_trigger("survivor_misses_attach", "the survivor's record does not name the source")
def test_migrated_guest_does_not_read_older_data(cluster, hosts, survivor_misses_attach):
    source, destination = migrate_after_recovery(cluster, hosts, survivor_misses_attach)
    kill_source(cluster, hosts, source)
    assert_only_new_vm_reads(hosts, destination)
