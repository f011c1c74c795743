"""Rebalancing beside stores whose file systems are full."""

import time

import pytest

from harness.cluster import MIB
from harness.disks import fill_file_system, mount_tmpfs
from harness.processes import run_command
from harness.volume import connect

FULL_NODES = ("node0", "node1")
REBALANCING_SECONDS = 15
WRITE_TIMEOUT_SECONDS = 25


@pytest.mark.root
@pytest.mark.parametrize("is_rebalancing_enabled", [False, True])
def test_volume_stays_writable_beside_two_full_stores(new_cluster, create_volume, directory,
                                                      resources, is_rebalancing_enabled):
    cluster = new_cluster
    cluster.configure(nodes=5, volatile_cache=False, journal_size=4 * MIB, store_size="1G")
    with cluster.edit_config("controller0") as config:
        config.setdefault("controller", {}).update(rebalance=is_rebalancing_enabled,
                                                   rebalance_delay_seconds=1)
    for node in FULL_NODES:
        mount_point = resources.enter_context(mount_tmpfs(directory / node, 64 * MIB))
        with cluster.edit_config(node) as config:  # Rebalancing prefers the larger stores.
            config["node"]["stores"][0].update(path=str(mount_point / "store.img"), size="8G")
    cluster.start_all()
    with connect(create_volume("volume0", 8 * MIB).get_uri()) as handle:
        for node in FULL_NODES:
            fill_file_system(directory / node / "filler")
        handle.pwrite(b"a" * MIB, 0)
    cluster.wait_until(lambda: cluster.run("status").stdout.count("wait for space") == 2,
                       "both stores report their full file systems")

    def count_full_replicas(volume):
        return sum(replica["node"] in FULL_NODES for replica in volume.get_info()["replicas"])

    volumes = [create_volume(f"volume{index}", 8 * MIB) for index in range(1, 7)]
    time.sleep(REBALANCING_SECONDS)
    result = run_command("timeout", "--signal=KILL", WRITE_TIMEOUT_SECONDS, "qemu-io", "-f", "raw",
                         "-c", "write 0 8M", max(volumes, key=count_full_replicas).get_uri(),
                         check=False)
    for node in FULL_NODES:
        (directory / node / "filler").unlink()
    assert result.returncode == 0, result
