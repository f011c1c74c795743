"""A running VM's gateway restarts while stores of its volume stay at format version 1."""

import subprocess
import time

import pytest

from harness.cluster import NODES
from harness.disks import fill_file_system
from harness.upgrade import Upgrade
from test_writer_beside_unrecorded_vm import WRITE_TIMEOUT_SECONDS, hosts  # noqa: F401

READ_TIMEOUT_SECONDS = 4

pytestmark = pytest.mark.root


class SecondWriterError(Exception):
    pass


class BlockedReadError(Exception):
    pass


def start_vm_before_switch(vm_hosts, directory, full_nodes):
    """Returns a VM that has written "a" to block 0. The stores of `full_nodes` do not switch."""
    cluster = vm_hosts.cluster
    owner = vm_hosts.start_vm()
    owner.write(0, "a")
    vm_hosts.volume.wait_until_healthy()
    for node in full_nodes:
        cluster.wait_until_flushed(node)
        fill_file_system(directory / node / "filler")
    upgrade = Upgrade(cluster)
    upgrade.restart_new("controller0")
    upgrade.wait_for_switch([node for node in NODES if node not in full_nodes])
    upgrade.restart_new("gateway1")  # A running gateway polls the format version every 2 s.
    return owner


def test_plain_writer_is_refused_while_the_gateway_is_down(hosts, directory):  # noqa: F811
    owner = start_vm_before_switch(hosts, directory, ["node0", "node2"])
    hosts.cluster.kill("gateway0")
    result = subprocess.run(
        ["timeout", "--signal=KILL", str(WRITE_TIMEOUT_SECONDS), "qemu-io", "-f", "raw", "-c",
         "write -P 0x78 0 4k", hosts.volume.get_uri("gateway1")], check=False)
    hosts.cluster.start("gateway0")
    character = owner.read(0)
    if character == "x":
        raise SecondWriterError("the VM read a plain client's write of block 0")
    assert result.returncode != 0 and character == "a"


@pytest.mark.xfail(raises=BlockedReadError, strict=False,
                   reason="an epoch with a record needs two stores above version 1")
def test_recorded_vm_reconnects_with_one_node_down(hosts, directory):  # noqa: F811
    owner = start_vm_before_switch(hosts, directory, ["node0"])
    hosts.wait_for_attachment("gateway0", owner)
    hosts.cluster.stop("node2")
    hosts.restart_gateway()
    request = owner.submit_read(0)
    time.sleep(READ_TIMEOUT_SECONDS)
    is_blocked = request not in owner.list_completions()
    (directory / "node0" / "filler").unlink()
    owner.wait_for(request)
    assert owner.read(0) == "a"
    if is_blocked:
        raise BlockedReadError("the read of block 0 waited until node0 had space")
