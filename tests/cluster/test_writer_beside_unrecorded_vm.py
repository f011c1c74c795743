"""A running VM has no ownership record, because two of its stores stay at format version 1."""

import contextlib
import subprocess

import pytest

from harness.attachments import VmHosts
from harness.cluster import MIB, NODES
from harness.disks import fill_file_system, mount_tmpfs
from harness.upgrade import OLD_EXECUTABLE, Upgrade

FULL_NODES = ("node0", "node2")
WRITE_TIMEOUT_SECONDS = 10

pytestmark = pytest.mark.root


@pytest.fixture
def hosts(new_cluster, create_volume, directory, resources):
    """Only the controller of release 0.1 holds the switch back."""
    if not OLD_EXECUTABLE.exists():
        pytest.skip("needs scripts/build-releases.sh")
    upgrade = Upgrade(new_cluster)
    with upgrade.use_old_release():
        new_cluster.configure(volatile_cache=False, gateways=2)
        for node in FULL_NODES:
            mount_point = resources.enter_context(mount_tmpfs(directory / node, 64 * MIB))
            new_cluster.set_store_path(node, mount_point / "store.img")
        new_cluster.start_all()
    upgrade.restart_new("gateway0", "gateway1", *NODES)
    volume = create_volume(size=8 * MIB)
    with contextlib.closing(VmHosts(new_cluster, volume, directory, "vhost-user")) as hosts:
        yield hosts


def test_plain_writer_is_refused_during_a_replacement(hosts, directory):
    cluster = hosts.cluster
    owner = hosts.start_vm()
    owner.write(0, "a")
    hosts.volume.wait_until_healthy()
    for node in FULL_NODES:
        cluster.wait_until_flushed(node)
        fill_file_system(directory / node / "filler")
    upgrade = Upgrade(cluster)
    upgrade.restart_new("controller0")
    upgrade.wait_for_switch(["node1"])
    cluster.stop("node2")
    hosts.restart_gateway()
    request = owner.submit_read(0)
    cluster.wait_until(lambda: request in owner.list_completions()
                       or "a VM waits until two" in cluster.read_log("gateway0"),
                       "the VM has attached or waits for its record")
    cluster.set_store_path("node2", directory / "new-store.img")
    cluster.start("node2")
    result = subprocess.run(
        ["timeout", "--signal=KILL", str(WRITE_TIMEOUT_SECONDS), "qemu-io", "-f", "raw", "-c",
         "write -P 0x78 0 4k", hosts.volume.get_uri("gateway1")], check=False)
    assert result.returncode != 0, "a plain client wrote block 0 of a running VM"
    assert owner.read(0) == "a"
