"""An unforced drain while the only other node of the draining node's rack is down."""

import time

import pytest

from harness.cluster import MIB
from harness.disks import mount_tmpfs
from harness.volume import connect

MOVE_SECONDS = 8


@pytest.mark.root
@pytest.mark.parametrize("is_store_full", [False, True])
def test_unforced_drain_adds_no_shared_rack(new_cluster, create_volume, directory, resources,
                                            is_store_full):
    cluster = new_cluster
    cluster.configure(nodes=5, volatile_cache=False, journal_size=4 * MIB)
    if is_store_full:
        mount_point = resources.enter_context(mount_tmpfs(directory / "disk", 16 * MIB))
        cluster.set_store_path("node0", mount_point / "store.img")
    for index in range(5):
        with cluster.edit_config(f"node{index}") as config:
            config["node"]["rack"] = f"rack{index % 3}"
    cluster.start_all()
    cluster.run("node", "drain", "node3", "node4")
    volume = create_volume(size=32 * MIB)
    cluster.run("node", "undrain", "node3", "node4")
    with connect(volume.get_uri()) as handle:
        for offset in range(0, volume.size, MIB):
            handle.pwrite(b"a" * MIB, offset)

    cluster.stop("controller0")
    cluster.run("node", "drain", "node0")
    cluster.stop("node3")
    cluster.start("controller0")
    time.sleep(MOVE_SECONDS)
    assert "node4" not in [replica["node"] for replica in volume.get_info()["replicas"]]
