"""A VM's volume has a store that stays at version 1, and another that is slow or replaced."""

import contextlib

import pytest

from harness.attachments import VmHosts
from harness.cluster import MIB, NODES
from harness.disks import fill_file_system, mount_tmpfs
from harness.upgrade import OLD_EXECUTABLE, Upgrade

DISK_DELAY_MICROSECONDS = 100_000

pytestmark = pytest.mark.root


@pytest.fixture
def node2_disk(mount_power_cut_fs):
    return mount_power_cut_fs("node2")


@pytest.fixture
def hosts(new_cluster, create_volume, directory, resources, node2_disk):
    """Only the controller of release 0.1 holds the switch back."""
    if not OLD_EXECUTABLE.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster)
    mount_point = resources.enter_context(mount_tmpfs(directory / "node0", 64 * MIB))
    with upgrade.use_old_release():
        new_cluster.configure(volatile_cache=False)
        new_cluster.set_store_path("node0", mount_point / "store.img")
        new_cluster.set_store_path("node2", node2_disk.mount_point / "store.img")
        new_cluster.start_all()
    upgrade.restart_new("gateway0", *NODES)
    volume = create_volume(size=8 * MIB)
    with contextlib.closing(VmHosts(new_cluster, volume, directory, "vhost-user")) as hosts:
        yield hosts


def switch_without_node0(hosts):
    cluster = hosts.cluster
    cluster.wait_until_flushed("node0")
    fill_file_system(cluster.get_store_path("node0").parent / "filler")
    upgrade = Upgrade(cluster)
    upgrade.restart_new("controller0")
    upgrade.wait_for_switch(["node1", "node2"])


@pytest.mark.parametrize("is_slow", [False, True])
def test_running_vm_is_recorded_beside_a_slow_store(hosts, node2_disk, is_slow):
    owner = hosts.start_vm()
    owner.write(0, "a")
    hosts.volume.wait_until_healthy()
    node2_disk.send_command("delay", DISK_DELAY_MICROSECONDS if is_slow else 0)
    switch_without_node0(hosts)
    hosts.wait_for_attachment("gateway0", owner)
    owner.write(0, "b")
    hosts.cluster.kill("gateway0")
    hosts.assert_deletion_is_refused(owner)


@pytest.mark.parametrize("is_vm_waiting", [False, True])
def test_lost_replica_is_replaced_while_a_vm_waits(hosts, directory, is_vm_waiting):
    cluster = hosts.cluster
    hosts.volume.write_and_detach(MIB)
    hosts.volume.wait_until_healthy()
    switch_without_node0(hosts)
    lost_replica_id = hosts.volume.get_replica("node2")["id"]
    cluster.stop("node2")
    if is_vm_waiting:
        owner = hosts.start_vm()
        request = owner.submit_write(0, "b")
        owner.assert_blocked(request)
    cluster.set_store_path("node2", directory / "new-store.img")
    cluster.start("node2")
    cluster.wait_until(
        lambda: all(entry["id"] != lost_replica_id
                    for entry in hosts.volume.get_info()["replicas"]),
        "the lost replica is replaced")
    if not is_vm_waiting:
        owner = hosts.start_vm()
        request = owner.submit_write(0, "b")
    owner.wait_for(request)
    hosts.wait_for_attachment("gateway0", owner)
