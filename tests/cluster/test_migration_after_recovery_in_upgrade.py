"""P7: a guest that ran before `force-recover` is migrated while servers run release 0.2."""

import pytest

from harness.cluster import NODES
from harness.upgrade import RELEASE_0_2, Upgrade
from test_migration_after_recovery import (assert_only_new_vm_reads, kill_source,
                                           migrate_after_recovery)

XFAIL = pytest.mark.xfail(raises=AssertionError, strict=False,
                          reason="journal/bugs/migration_after_recovery.md")


@pytest.fixture
def cluster(new_cluster, old_role, monkeypatch):
    if not RELEASE_0_2.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, RELEASE_0_2)
    with upgrade.use_old_release():
        new_cluster.configure(gateways=2)
        new_cluster.start_all()
    upgrade.restart_new("gateway0", "gateway1", *([] if old_role == "node" else NODES),
                        *([] if old_role == "controller" else ["controller0"]))
    if old_role == "none":
        upgrade.wait_for_switch(list(NODES))
    if old_role == "node":  # The test starts only nodes.
        monkeypatch.setattr(new_cluster, "start", upgrade.use_old_release()(new_cluster.start))
    return new_cluster


@pytest.mark.parametrize("front_end", ["vhost-user"])
@pytest.mark.parametrize("old_role", ["none", pytest.param("controller", marks=XFAIL),
                                      pytest.param("node", marks=XFAIL)])
def test_migrated_guest_does_not_read_older_data(cluster, hosts):
    source, destination = migrate_after_recovery(cluster, hosts, survivor_misses_attach=False)
    # node1 misses the source's release, so the controller attaches the free volume to update it.
    cluster.stop("node1")
    kill_source(cluster, hosts, source)
    cluster.start("node1")
    hosts.volume.wait_until_healthy()
    assert_only_new_vm_reads(hosts, destination)
