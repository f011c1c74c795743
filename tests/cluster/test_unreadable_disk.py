"""A volume is repaired while its quorum needs a disk that fails every read."""

import pytest

from harness.cluster import MIB

pytestmark = pytest.mark.root


def test_volume_is_repaired_beside_a_lost_disk(new_cluster, mount_power_cut_fs, create_volume):
    cluster = new_cluster
    cluster.configure(nodes=5, volatile_cache=False)
    with cluster.edit_config("controller0") as config:
        config.setdefault("controller", {})["node_down_timeout_seconds"] = 5
    disks = {f"node{index}": mount_power_cut_fs(f"node{index}") for index in range(5)}
    for node, disk in disks.items():
        cluster.set_store_path(node, disk.mount_point / "store.img")
    cluster.start_all()
    volume = create_volume(size=4 * MIB)
    volume.write_and_detach(4 * MIB)
    volume.wait_until_healthy()
    unreadable_node, lost_node, _ = [replica["node"] for replica in volume.get_info()["replicas"]]
    cluster.stop("controller0", unreadable_node, lost_node)
    cluster.set_store_path(lost_node, cluster.directory / lost_node / "empty.img")
    cluster.start(unreadable_node, lost_node)  # The first has no cached blocks.
    disks[unreadable_node].send_command("read-errors", 1)

    def is_fault_reported():
        volume.scan()
        return "fails every read" in cluster.run("status").stdout

    cluster.wait_until(is_fault_reported, "the store reports its fault", 1)
    assert volume.get_info()["health"] == "degraded"
    cluster.start("controller0")
    volume.wait_until_healthy()
    assert unreadable_node not in [replica["node"] for replica in volume.get_info()["replicas"]]
    disks[unreadable_node].send_command("read-errors", 0)
    volume.check_promises(disk_was_damaged=True)
