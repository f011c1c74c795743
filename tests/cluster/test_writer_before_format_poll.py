"""P7: a plain client opens an unrecorded VM's volume before its gateway has read the switch."""

import subprocess

import pytest

from harness.disks import fill_file_system
from harness.known_issues import parametrize_trigger
from harness.upgrade import Upgrade
from test_gateway_restart_beside_unswitched_stores import SecondWriterError
from test_new_writer_beside_unswitched_stores import (  # noqa: F401
    TWO_NODES, WAIT_MESSAGE, front_end, hosts)

pytestmark = pytest.mark.root


@parametrize_trigger("precedes_poll", "a gateway reads the switch up to 2 s late",
                     SecondWriterError)
def test_vm_does_not_read_a_plain_write(hosts, directory, precedes_poll):  # noqa: F811
    cluster = hosts.cluster
    owner = hosts.start_vm()
    owner.write(0, "a")
    hosts.volume.wait_until_healthy()
    for node in TWO_NODES:
        cluster.wait_until_flushed(node)
        fill_file_system(directory / node / "filler")
    upgrade = Upgrade(cluster)
    upgrade.restart_new("controller0")
    upgrade.wait_for_switch(["node1"])
    if not precedes_poll:
        upgrade.restart_new("gateway1")
    cluster.pause("node1")
    cluster.kill("gateway0")
    with subprocess.Popen(["qemu-io", "-f", "raw", "-c", "write -P 0x78 0 4k",
                           hosts.volume.get_uri("gateway1")]) as writer:
        try:
            cluster.wait_until(
                lambda: writer.poll() is not None or WAIT_MESSAGE in cluster.read_log("gateway1"),
                "the writer exits or waits")
        finally:
            writer.kill()
    cluster.resume("node1")
    cluster.start("gateway0")
    character = owner.read(0)
    if character == "x":
        raise SecondWriterError("the VM read a plain client's write of block 0")
    assert character == "a"
