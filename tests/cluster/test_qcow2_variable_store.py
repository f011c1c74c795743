"""V13: a migration completes if the UEFI variable store is a qcow2 image on an NBD volume."""

import concurrent.futures

import pytest

from harness.attachments import VmHosts
from harness.cluster import MIB
from harness.processes import TIMEOUT_SECONDS, run_command
from harness.scripted_vm import BLOCKED_SECONDS
from test_blocked_destination_resume import get_node_arguments

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]

# Content in which `qemu-img convert` leaves the zeros unallocated, and the cluster size.
IMAGES = {
    "contiguous": (b"\xff" * (528 << 10), "64k"),
    # QEMU writes five extents concurrently, and the last one has 16 KiB.
    "fragmented": ((b"\xff" * (128 << 10) + bytes(128 << 10)) * 2 + b"\xff" * (16 << 10), "64k"),
    "missing_l2_table": (b"\xff" * MIB + bytes(2 * MIB), "4k"),
}


@pytest.mark.parametrize("image_name", [
    "contiguous", "fragmented",
    pytest.param("missing_l2_table", marks=pytest.mark.xfail(
        raises=AssertionError, strict=True, reason="the allocation changes the volume"))])
def test_destination_resumes_before_the_source_exits(cluster, hosts, create_volume, directory,
                                                     qemu_version, image_name):
    content, cluster_size = IMAGES[image_name]
    nvram = VmHosts(cluster, create_volume("nvram", size=4 * MIB), directory, "nbd")
    firmware, variables = directory / "firmware", directory / "variables"
    # The reset vector holds one loop of `hlt`.
    firmware.write_bytes(bytes(0xfff0) + b"\xf4\xeb\xfd".ljust(16, b"\0"))
    variables.write_bytes(content)
    run_command("qemu-img", "convert", "-f", "raw", "-O", "qcow2", "-o",
                f"cluster_size={cluster_size}", variables, nvram.get_uri())
    nvram.wait_until_free()

    def get_flash_arguments(gateway):
        arguments, node_name = get_node_arguments(nvram, gateway)
        return [*arguments, "-blockdev", f"file,node-name=code,read-only=on,filename={firmware}",
                "-blockdev", f"qcow2,node-name=vars,file={node_name}",
                "-machine", "pflash0=code,pflash1=vars"]

    source = hosts.start_vm(arguments=get_flash_arguments("gateway0"))
    source.write(0, "a")
    for disk in hosts, nvram:
        disk.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1", [*get_flash_arguments("gateway1"), "-S"])
    source.migrate_to(destination, uri)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        resumption = executor.submit(destination.execute, "cont")
        is_known_issue = image_name == "missing_l2_table"
        timeout_seconds = BLOCKED_SECONDS if is_known_issue else TIMEOUT_SECONDS / 2
        has_resumed = bool(concurrent.futures.wait([resumption], timeout_seconds).done)
        source.kill()
        resumption.result()
    assert has_resumed, "the destination's monitor was blocked until the source had exited"
    destination.terminate_process()  # Writes the cached qcow2 metadata.
    nvram.wait_until_free()
    nvram.run_volume("handover", "end")
    run_command("qemu-img", "compare", "-f", "raw", "-F", "qcow2", variables,
                nvram.get_uri("--gateway", "gateway1"))
