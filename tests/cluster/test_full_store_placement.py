"""Placement and drains beside stores whose file systems are full."""

import pytest

from harness.cluster import MIB
from harness.disks import fill_file_system, mount_tmpfs
from harness.processes import run_command
from harness.volume import connect

WRITE_TIMEOUT_SECONDS = 25
DRAIN_TIMEOUT_SECONDS = 40


@pytest.mark.root
@pytest.mark.parametrize("are_full", [False, True])
def test_new_volume_is_writable_beside_two_full_stores(new_cluster, create_volume, directory,
                                                       resources, are_full):
    cluster = new_cluster
    cluster.configure(nodes=5, volatile_cache=False, journal_size=4 * MIB, store_size="1G")
    full_nodes = ("node0", "node1")
    for node in full_nodes:
        mount_point = resources.enter_context(mount_tmpfs(directory / node, 64 * MIB))
        with cluster.edit_config(node) as config:  # Placement prefers the larger stores.
            config["node"]["stores"][0].update(path=str(mount_point / "store.img"), size="8G")
    cluster.start_all()
    with connect(create_volume("volume0", 8 * MIB).get_uri()) as handle:
        for node in full_nodes if are_full else ():
            fill_file_system(directory / node / "filler")
        handle.pwrite(b"a" * MIB, 0)
    if are_full:
        cluster.wait_until(lambda: cluster.run("status").stdout.count("wait for space") == 2,
                           "both stores report their full file systems")

    result = run_command("timeout", "--signal=KILL", WRITE_TIMEOUT_SECONDS, "qemu-io", "-f", "raw",
                         "-c", "write 0 8M", create_volume("volume1", 8 * MIB).get_uri(),
                         check=False)
    for node in full_nodes:
        (directory / node / "filler").unlink(missing_ok=True)
    assert result.returncode == 0, result


@pytest.mark.root
@pytest.mark.parametrize("keeps_running", [False, True])
def test_node_with_a_full_store_is_drained(new_cluster, create_volume, directory, resources,
                                           keeps_running):
    cluster = new_cluster
    cluster.configure(nodes=4, volatile_cache=False, journal_size=4 * MIB)
    mount_point = resources.enter_context(mount_tmpfs(directory / "disk", 16 * MIB))
    cluster.set_store_path("node0", mount_point / "store.img")
    cluster.start_all()
    cluster.run("node", "drain", "node3")
    volume = create_volume(size=32 * MIB)
    cluster.run("node", "undrain", "node3")
    with connect(volume.get_uri()) as handle:
        for offset in range(0, volume.size, MIB):
            handle.pwrite(b"a" * MIB, offset)
    if not keeps_running:
        cluster.kill("node0")

    result = run_command("timeout", DRAIN_TIMEOUT_SECONDS, cluster.executable, "--config",
                         cluster.get_config_path(), "node", "drain", "node0", "--wait", check=False)
    assert result.returncode == 0, result
