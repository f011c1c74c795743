"""V3: the source of a completed migration exits, although its destination has fenced it."""

import os
import re
import select
import signal

import pytest

from harness.attachments import VmHosts
from harness.cluster import MIB
from harness.known_issues import parametrize_trigger
from harness.processes import TIMEOUT_SECONDS, run_command

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]

# A fenced QEMU needs about 5 s to flush a disk.
FENCED_EXIT_TIMEOUT_SECONDS = 30


@parametrize_trigger("has_bitmap", "the fenced source waits for a read of the bitmap directory")
def test_source_with_a_qcow2_disk_exits(cluster, hosts, create_volume, directory, has_bitmap):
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
    destination, uri = hosts.start_destination("gateway1", get_image_arguments("gateway1"))
    source.migrate_to(destination, uri)
    request = destination.submit_write(0, "a")

    with os.fdopen(os.pidfd_open(source.pid)) as process:
        signal.pidfd_send_signal(process.fileno(), signal.SIGTERM)
        timeout_seconds = FENCED_EXIT_TIMEOUT_SECONDS if has_bitmap else TIMEOUT_SECONDS
        has_exited = bool(select.select([process], [], [], timeout_seconds)[0])
    assert has_exited, f"the source ignores SIGTERM; completions: {destination.list_completions()}"
    destination.wait_for(request)
