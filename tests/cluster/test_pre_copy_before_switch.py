"""P2, P7: a migration completes without the source's gateway while the cluster has version 2."""

import pytest

from harness.cluster import NODES
from harness.known_issues import parametrize_trigger
from harness.upgrade import RELEASE_0_2, Upgrade
from test_unverified_guests import OutdatedGuestError
from test_vm_pre_copy import complete_migration, stop_gateway_after_read_in_pre_copy


@pytest.fixture
def cluster(new_cluster, is_before_switch):
    if not RELEASE_0_2.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, RELEASE_0_2)
    with upgrade.use_old_release():
        new_cluster.configure(gateways=2)
        new_cluster.start_all()
    upgrade.restart_new(*NODES, "gateway0", "gateway1")
    if not is_before_switch:
        upgrade.restart_new("controller0")
        upgrade.wait_for_switch(list(NODES))
        upgrade.restart_new("gateway0")  # A running gateway polls the format version every 2 s.
    return new_cluster


@pytest.mark.parametrize("front_end", ["vhost-user"])
@parametrize_trigger("is_before_switch", "format version 2 does not flag an unsynced dirty log",
                     OutdatedGuestError)
def test_guest_does_not_write_an_outdated_read_buffer(cluster, hosts):
    source, destination, read = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    complete_migration(source, destination)
    character = destination.get_buffer_character(read)
    write = destination.submit_write(0, character)
    cluster.wait_until(
        lambda: write in destination.list_completions()
        or any("guest memory may lack data" in entry["reason"]
               for entry in hosts.volume.get_info()["waiting_vms"]),
        "the write completes or the guest is refused")
    if write in destination.list_completions() and destination.read(0) != "a":
        raise OutdatedGuestError(f"the guest read 'a', and wrote that buffer as {character!r}")
    destination.assert_blocked(write)
