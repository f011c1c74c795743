"""A guest resets its virtio device after the source's gateway has stopped during pre-copy."""

import time

import pytest

from harness.scripted_vm import BLOCKED_SECONDS
from test_vm_pre_copy import complete_migration, stop_gateway_after_read_in_pre_copy

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@pytest.mark.parametrize("reset_side,resets_device", [
    ("source", False), ("destination", False), ("destination", True), ("source", True),
    pytest.param("disconnected_source", True, marks=pytest.mark.xfail(
        raises=AssertionError, strict=False,
        reason="a device reset discards the mark of an unread dirty log"))])
def test_guest_does_not_write_an_outdated_read_buffer(cluster, hosts, reset_side, resets_device):
    source, destination, read = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    if reset_side == "source":
        if resets_device:
            source.reset_device()
        cluster.start("gateway0")
        hosts.wait_for_attachment("gateway0", source)
        if not resets_device:
            source.read(1)  # QEMU has started the queue on the new connection.
    elif reset_side == "disconnected_source":
        source.reset_device()
    complete_migration(source, destination)
    source.kill()
    if reset_side != "source":
        cluster.start("gateway0")
    buffer_content = destination.get_buffer_character(read)
    if resets_device:
        destination.reset_device()
        destination.start_driver()

    destination.submit_write(0, buffer_content)
    time.sleep(BLOCKED_SECONDS)  # The gateway may refuse the guest or complete the write.
    destination.kill()
    hosts.wait_until_free()
    hosts.run_volume("handover", "end")
    assert hosts.read_block(0) == "a"
