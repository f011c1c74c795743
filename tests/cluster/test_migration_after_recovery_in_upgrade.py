"""P7: a guest that ran before `force-recover` is migrated while the controller runs release 0.2."""

import pytest

import test_migration_after_recovery
from harness.known_issues import parametrize_trigger
from harness.upgrade import RELEASE_0_2, Upgrade


@pytest.fixture
def cluster(new_cluster, has_old_controller):
    if not RELEASE_0_2.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, RELEASE_0_2)
    with upgrade.use_old_release():
        new_cluster.configure(gateways=2)
        new_cluster.start_all()
    upgrade.restart_new("gateway0", "gateway1", *upgrade.list_nodes())
    if not has_old_controller:
        upgrade.restart_new("controller0")
        upgrade.wait_for_switch(upgrade.list_nodes())
    return new_cluster


@pytest.mark.parametrize("front_end", ["vhost-user"])
@parametrize_trigger("has_old_controller", "journal/bug-migration_after_recovery.md")
def test_migrated_guest_does_not_read_older_data(cluster, hosts):
    test_migration_after_recovery.test_migrated_guest_does_not_read_older_data(
        cluster, hosts, survivor_misses_attach=False)
