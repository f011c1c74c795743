"""P7: a VM does not continue after a forced recovery whose survivor has no ownership record."""

import time

import pytest

from harness.cluster import BLOCK_SIZE, NODES
from harness.upgrade import RELEASE_0_1, Upgrade
from harness.volume import connect

REFUSAL_SECONDS = 6


@pytest.fixture
def upgrade(new_cluster):
    if not RELEASE_0_1.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, RELEASE_0_1)
    with upgrade.use_old_release():
        new_cluster.configure()
        new_cluster.start_all()
    return upgrade


@pytest.fixture
def cluster(upgrade):
    return upgrade.cluster


@pytest.mark.parametrize("has_record", [True, False], ids=["control", "trigger"])
def test_vm_does_not_read_older_data(cluster, upgrade, hosts, has_record):
    def write_first_block():
        with connect(hosts.get_uri()) as handle:
            handle.pwrite(b"a" * BLOCK_SIZE, 0)
            hosts.volume.wait_until_healthy()
        hosts.wait_until_free()

    write_first_block()
    upgrade.restart_new(*upgrade.list_servers())
    upgrade.wait_for_switch(NODES)
    if has_record:  # The first attach after the switch creates the record.
        write_first_block()
    hosts.volume.wait_until_healthy()
    cluster.stop("node2")
    vm = hosts.start_vm()
    vm.write(0, "b")

    cluster.stop("node0", "node1")
    for node in "node0", "node1":
        cluster.get_store_path(node).unlink()
    cluster.start(*NODES)
    hosts.run_volume("force-recover", "--yes")
    request = vm.submit_read(0)
    # `waiting_vms` also lists a vhost-user VM for the second before a successful attach.
    time.sleep(REFUSAL_SECONDS)
    assert request not in vm.list_completions(), f"the VM wrote 'b', read '{vm.wait_for(request)}'"
