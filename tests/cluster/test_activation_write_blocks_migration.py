"""V13: a destination on NBD resumes before its source exits, as libvirt orders those steps."""

import concurrent.futures
import contextlib
import re
import struct

import nbd
import pytest

from harness.attachments import VmHosts
from harness.cluster import MIB
from harness.processes import TIMEOUT_SECONDS, run_command

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


@pytest.mark.parametrize("has_bitmap", [False, True], ids=["control", "trigger"])
def test_destination_resumes_with_a_qcow2_disk(cluster, hosts, create_volume, directory,
                                               qemu_version, has_bitmap):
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
            resumption.result(timeout=TIMEOUT_SECONDS / 2)
        has_resumed = resumption.done()
        source.kill()
        resumption.result()
    assert has_resumed, "the destination's monitor was blocked until the source had exited"


@pytest.mark.parametrize("has_source_written", [False, True])
def test_activation_write_waits_if_the_source_has_written_since_the_header_read(cluster, hosts,
                                                                                has_source_written):
    """The test's process is the destination."""
    header = struct.pack(">4sI92xIII", b"QFI\xfb", 3, 104, 0x23852875, 24).ljust(512, b"\0")
    source = hosts.start_owner("gateway1")
    hosts.run_volume("handover", "start", "--to", "gateway0")
    path, export_name = hosts.get_nbd_export()
    destination = nbd.NBD()
    destination.set_export_name(export_name)
    destination.connect_unix(path)
    source.read(0)  # The source has attached again after the registration.
    destination.pread(len(header), 0)
    if has_source_written:
        source.write(1, "b")
    cookie = destination.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(header)), 0)

    def get_outcome():
        destination.poll(100)
        if destination.aio_command_completed(cookie):
            return "completes"
        return "writes wait for the source" in cluster.run("status", check=False).stdout and "waits"

    outcome = cluster.wait_until(get_outcome, "the write completes or waits")
    assert outcome == ("waits" if has_source_written else "completes")
