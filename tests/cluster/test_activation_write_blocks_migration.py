"""V13: a destination on NBD resumes before its source exits, as libvirt orders those steps."""

import concurrent.futures
import contextlib
import re

import pytest

from harness.attachments import VmHosts
from harness.cluster import MIB
from harness.processes import run_command

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


@pytest.mark.parametrize("has_bitmap", [
    False,
    pytest.param(True, marks=pytest.mark.xfail(
        raises=AssertionError, strict=False, reason="the write waits for the source")),
], ids=["control", "trigger"])
def test_destination_resumes_with_a_qcow2_disk(cluster, hosts, create_volume, directory,
                                               has_bitmap):
    image = VmHosts(cluster, create_volume("image", size=16 * MIB), directory, "nbd")
    run_command("qemu-img", "create", "-f", "qcow2", image.get_uri(), "8M")

    def get_image_arguments(gateway):
        arguments = image.get_arguments(gateway)
        node = arguments[arguments.index("-blockdev") + 1]
        node_name = re.search("node-name=([^,]+)", node)[1]
        return ["-blockdev", node, "-blockdev", f"qcow2,node-name=image,file={node_name}"]

    source = hosts.start_vm(arguments=get_image_arguments("gateway0"))
    if has_bitmap:  # As `virsh checkpoint-create` does.
        source.execute("block-dirty-bitmap-add", node="image", name="backup", persistent=True)
    for disk in hosts, image:
        disk.run_volume("handover", "start", "--to", "gateway1")
    uri = f"unix:{directory}/migration"
    destination = hosts.start_vm(
        "gateway1", arguments=[*get_image_arguments("gateway1"), "-S", "-incoming", uri])
    source.start_migration(uri)
    source.wait_for_migration("completed")

    def resume_destination():
        destination.wait_for_migration("completed")
        destination.execute("cont")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        resumption = executor.submit(resume_destination)
        with contextlib.suppress(TimeoutError):
            resumption.result(timeout=15)
        has_resumed = resumption.done()
        source.kill()
        resumption.result()
    assert has_resumed, "the destination's monitor was blocked until the source had exited"
