"""Gateways of this release record a volume's ownership on nodes of release 0.2."""

import time

import pytest

from harness.known_issues import parametrize_trigger
from harness.scripted_vm import BLOCKED_SECONDS
from harness.upgrade import RELEASE_0_2, Upgrade
from test_handover_edge_cases import migrate_under_handover
from test_read_only_vm_lifecycle import assert_read_completes


@pytest.fixture
def upgrade(new_cluster, has_old_nodes):
    if not RELEASE_0_2.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, RELEASE_0_2)
    with upgrade.use_old_release():
        new_cluster.configure(gateways=2)
        new_cluster.start_all()
    upgrade.restart_new("gateway0", "gateway1", *([] if has_old_nodes else upgrade.list_nodes()))
    return upgrade


@pytest.fixture
def cluster(upgrade):
    return upgrade.cluster


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("has_old_nodes", [False, True])
def test_read_only_vm_migrates_within_its_host(hosts, directory):
    hosts.write_from_other_vm("a")
    source = hosts.start_vm(options=["--read-only"])
    assert source.read(0) == "a"
    destination = migrate_under_handover(hosts, directory, source, "gateway0", ["--read-only"])
    assert destination.read(0) == "a"


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("has_old_nodes", [False, True])
def test_plain_writer_does_not_precede_the_destination(cluster, hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    source.kill()
    hosts.wait_until_free()
    assert hosts.is_plain_client_refused("--gateway", "gateway0")
    hosts.run_volume("handover", "end")
    assert not hosts.is_plain_client_refused("--gateway", "gateway0")


@pytest.mark.parametrize("front_end", ["vhost-user"])
@parametrize_trigger("has_old_nodes", "stores of 0.2 drop has_had_read_only_vm")
def test_writable_destination_does_not_stop_its_read_only_source(cluster, hosts, directory):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    source = hosts.start_vm()
    if source.read(0) != "a":
        pytest.fail("block 0 lacks the last write")
    hosts.run_volume("set", "--writable")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    hosts.start_vm("gateway1", (), ["-incoming", f"unix:{directory}/migration"])
    time.sleep(BLOCKED_SECONDS)  # The destination opens the volume.
    assert_read_completes(cluster, hosts, source)


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("has_old_nodes", [False])
def test_plain_writer_is_refused_after_an_old_controller_has_attached(cluster, hosts):
    """The controller of 0.2 attaches the free volume to update the replica on node1."""
    cluster.stop("node1")
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    source.kill()
    hosts.wait_until_free()
    cluster.start("node1")
    hosts.volume.wait_until_healthy()
    assert hosts.is_plain_client_refused("--gateway", "gateway0")
