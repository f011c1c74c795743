"""P7: a read-only VM does not continue after a forced recovery on nodes of release 0.2."""

import time

import pytest

from harness.cluster import BLOCK_SIZE, NODES
from harness.upgrade import RELEASE_0_2, Upgrade
from harness.volume import connect

REFUSAL_SECONDS = 8


@pytest.fixture
def upgrade(new_cluster, has_old_nodes):
    if not RELEASE_0_2.executable.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster, RELEASE_0_2)
    with upgrade.use_old_release():
        new_cluster.configure()
        new_cluster.start_all()
    upgrade.restart_new("gateway0", *([] if has_old_nodes else NODES))
    return upgrade


@pytest.fixture
def cluster(upgrade):
    return upgrade.cluster


@pytest.mark.parametrize("has_old_nodes", [False, True])
def test_read_only_vm_does_not_read_older_data(cluster, upgrade, hosts, has_old_nodes):
    with connect(hosts.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        hosts.volume.wait_until_healthy()
        cluster.stop("node2")
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    hosts.wait_until_free()
    vm = hosts.start_vm(options=["--read-only"])
    if vm.read(0) != "b":
        pytest.fail("block 0 lacks the last write before the recovery")

    cluster.stop("node0", "node1")
    for node in "node0", "node1":
        cluster.get_store_path(node).unlink()
    (upgrade.start_old if has_old_nodes else cluster.start)(*NODES)
    hosts.run_volume("force-recover", "--yes")
    request = vm.submit_read(0)
    deadline = time.monotonic() + REFUSAL_SECONDS
    while time.monotonic() < deadline:
        assert request not in vm.list_completions(), f"read 'b', then '{vm.wait_for(request)}'"
        time.sleep(0.2)
    vm.kill()
    assert hosts.start_vm(options=["--read-only"]).read(0) == "a"
