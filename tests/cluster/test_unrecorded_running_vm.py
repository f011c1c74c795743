"""P7: a VM runs through the switch from 0.1, and its stores have no space to switch."""

import contextlib

import pytest

from harness.attachments import VmHosts
from harness.cluster import MIB, NODES
from harness.disks import fill_file_system, mount_tmpfs
from harness.upgrade import OLD_EXECUTABLE, Upgrade


@pytest.mark.root
def test_vm_is_recorded_when_a_switched_store_returns(new_cluster, create_volume, directory,
                                                      resources):
    if not OLD_EXECUTABLE.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster)
    mount_points = {node: resources.enter_context(mount_tmpfs(directory / node, 64 * MIB))
                    for node in NODES}
    with upgrade.use_old_release():
        new_cluster.configure(volatile_cache=False)
        for node, mount_point in mount_points.items():
            new_cluster.set_store_path(node, mount_point / "store.img")
        new_cluster.start_all()
    upgrade.restart_new("gateway0", *NODES)
    volume = create_volume(size=8 * MIB)
    with contextlib.closing(VmHosts(new_cluster, volume, directory, "vhost-user")) as hosts:
        owner = hosts.start_vm()
        owner.write(0, "a")
        volume.wait_until_healthy()
        for node, mount_point in mount_points.items():
            new_cluster.wait_until_flushed(node)
            fill_file_system(mount_point / "filler")
        upgrade.restart_new("controller0")
        upgrade.wait_for_switch([])
        new_cluster.kill("node2")
        (mount_points["node1"] / "filler").unlink()  # Its switch starts an epoch without node2.
        upgrade.wait_for_switch(["node1"])
        owner.write(0, "b")
        (mount_points["node2"] / "filler").unlink()
        new_cluster.pause("gateway0")  # The store switches before the session reaches it.
        new_cluster.start("node2")
        upgrade.wait_for_switch(["node2"])
        new_cluster.resume("gateway0")
        hosts.wait_for_attachment("gateway0", owner)
        assert owner.read(0) == "b"
