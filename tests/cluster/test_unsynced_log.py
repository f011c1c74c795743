"""The mark of an unsynced dirty log fences an outdated destination, and no other."""

import time

import pytest

from harness.access import issue_confined_gateways
from harness.scripted_vm import BLOCKED_SECONDS
from test_source_without_ring import add_nbd_disk, read_byte_after_exit
from test_vm_pre_copy import complete_migration, complete_read_in_pre_copy
from test_vm_switchover import migrate_without_switchover, start_handover

pytestmark = pytest.mark.parametrize("front_end", ["vhost-user"])


@pytest.fixture
def is_confined():
    return False


@pytest.fixture
def cluster(new_cluster, is_confined):
    new_cluster.configure(gateways=2)
    if is_confined:
        issue_confined_gateways(new_cluster)
    new_cluster.start_all()
    return new_cluster


def assert_destination_has_volume(cluster, destination, volume):
    cluster.wait_until(
        lambda: "fencing any" in cluster.read_log("gateway0")
        or "detached from this VM" in cluster.read_log("gateway1")
        or (volume.get_info()["attachment"] or {}).get("process_id") == destination.pid,
        "the destination has the volume or is fenced")
    assert "fencing any" not in cluster.read_log("gateway0")
    assert "detached from this VM" not in cluster.read_log("gateway1")


def test_restart_without_a_quorum_fences_nothing(cluster, hosts):
    source, destination = migrate_without_switchover(hosts)
    cluster.kill("gateway0", "node0", "node1")
    cluster.start("gateway0")
    time.sleep(BLOCKED_SECONDS)  # QEMU reconnects.
    source.kill()
    time.sleep(2)  # The release stops waiting for the record.
    cluster.start("node0", "node1")
    assert_destination_has_volume(cluster, destination, hosts.volume)


@pytest.mark.parametrize("is_confined", [True])
def test_restart_without_a_grant_fences_no_other_disk(cluster, hosts, create_volume, monkeypatch):
    nbd_volume = add_nbd_disk(cluster, hosts, create_volume, monkeypatch)
    for volume in (hosts.volume, nbd_volume):
        cluster.run("volume", "attach", volume.name, "--to", "gateway0")
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    source.migrate_to(destination, uri)
    cluster.kill("gateway0")
    destination.write(1, "b")
    cluster.start("gateway0")
    time.sleep(BLOCKED_SECONDS)  # QEMU reconnects.
    source.kill()
    assert_destination_has_volume(cluster, destination, nbd_volume)


def test_switchover_after_the_end_of_the_handover_clears_the_mark(cluster, hosts):
    source, destination, _ = complete_read_in_pre_copy(cluster, hosts)
    hosts.run_volume("handover", "end")
    complete_migration(source, destination)
    time.sleep(BLOCKED_SECONDS)  # The report of the switchover commits.
    cluster.kill("gateway0")
    source.kill()
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    assert_destination_has_volume(cluster, destination, hosts.volume)


def test_restart_after_the_end_of_the_handover_fences_an_outdated_destination(cluster, hosts):
    source, destination, read = complete_read_in_pre_copy(cluster, hosts)
    hosts.run_volume("handover", "end")
    cluster.kill("gateway0")
    source.reset_device()
    cluster.start("gateway0")
    hosts.wait_for_attachment("gateway0", source)
    complete_migration(source, destination)
    character = destination.get_buffer_character(read)
    source.kill()
    destination.start_driver()
    destination.submit_write(0, character)
    assert read_byte_after_exit(cluster, hosts.volume, destination) == b"a"
