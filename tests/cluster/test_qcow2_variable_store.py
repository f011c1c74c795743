"""V13: a migration completes if the UEFI variable store is a qcow2 image on an NBD volume."""

import concurrent.futures

import pytest

from harness.attachments import VmHosts
from harness.cluster import MIB
from harness.known_issues import parametrize_trigger
from harness.processes import TIMEOUT_SECONDS, run_command
from harness.scripted_vm import BLOCKED_SECONDS
from test_blocked_destination_resume import get_node_arguments

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@parametrize_trigger("is_qcow2", "the unchanged write does not start at offset 0")
def test_destination_resumes_before_the_source_exits(cluster, hosts, create_volume, directory,
                                                     is_qcow2):
    image_format = "qcow2" if is_qcow2 else "raw"
    nvram = VmHosts(cluster, create_volume("nvram", size=MIB), directory, "nbd")
    firmware, variables = directory / "firmware", directory / "variables"
    # The reset vector holds one loop of `hlt`.
    firmware.write_bytes(bytes(0xfff0) + b"\xf4\xeb\xfd".ljust(16, b"\0"))
    variables.write_bytes(b"\xff" * (MIB // 2))
    run_command("qemu-img", "convert", "-f", "raw", "-O", image_format, variables, nvram.get_uri())
    nvram.wait_until_free()

    def get_flash_arguments(gateway):
        arguments, node_name = get_node_arguments(nvram, gateway)
        return [*arguments, "-blockdev", f"file,node-name=code,read-only=on,filename={firmware}",
                "-blockdev", f"{image_format},node-name=vars,file={node_name}",
                "-machine", "pflash0=code,pflash1=vars"]

    source = hosts.start_vm(arguments=get_flash_arguments("gateway0"))
    source.write(0, "a")
    for disk in hosts, nvram:
        disk.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1", [*get_flash_arguments("gateway1"), "-S"])
    source.migrate_to(destination, uri)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        resumption = executor.submit(destination.execute, "cont")
        timeout_seconds = BLOCKED_SECONDS if is_qcow2 else TIMEOUT_SECONDS / 2
        has_resumed = bool(concurrent.futures.wait([resumption], timeout_seconds).done)
        source.kill()
        resumption.result()
    assert has_resumed, "the destination's monitor was blocked until the source had exited"
