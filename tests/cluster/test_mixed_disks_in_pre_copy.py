"""The source's gateway restarts at the switchover of a guest with disks on both front ends."""

import re
import threading
import time

import pytest

from harness.cluster import MIB
from harness.guest import get_attach_arguments
from harness.scripted_vm import BLOCKED_SECONDS
from harness.volume import connect
from test_unstarted_read_only_disk import is_connected
from test_vm_pre_copy import complete_migration, stop_gateway_after_read_in_pre_copy

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@pytest.mark.parametrize(
    "is_down_at_switchover,resumes_as_owner,resumes_without_gateway,resumes_source", [
        (False, False, False, False), (True, False, False, False), (False, True, False, False),
        (True, True, False, False), (False, True, True, False), (True, True, True, False),
        pytest.param(True, True, True, True, marks=pytest.mark.xfail(
            raises=AssertionError, strict=False, reason="QEMU 7.2 does not start the queues"))])
def test_outdated_read_buffer_is_not_written_to_an_nbd_disk(
        cluster, hosts, create_volume, directory, monkeypatch, is_down_at_switchover,
        resumes_as_owner, resumes_without_gateway, resumes_source):
    nbd_volume = create_volume("volume1", MIB)
    get_direct_arguments = hosts.get_arguments
    source_socket_link = directory / f"{hosts.volume.name}.sock"

    def get_vhost_user_arguments(gateway, options):
        arguments = get_direct_arguments(gateway, options)
        if gateway != "gateway0":
            return arguments
        socket_path = re.search(",path=([^,]+)", " ".join(arguments))[1]
        source_socket_link.symlink_to(socket_path)
        return [argument.replace(socket_path, str(source_socket_link)) for argument in arguments]

    def get_arguments(gateway, options):
        if gateway == "gateway1":
            cluster.run("volume", "handover", "start", nbd_volume.name, "--to", gateway)
        arguments = get_attach_arguments(cluster, nbd_volume.name, "nbd", gateway)
        node = arguments[arguments.index("-blockdev") + 1]
        node_name = re.search("node-name=([^,]+)", node)[1]
        return [*get_vhost_user_arguments(gateway, options), "-blockdev", node,
                "-device", f"virtio-blk-pci,id=second,drive={node_name},addr=10",
                *(["-S"] if resumes_as_owner and gateway == "gateway1" else [])]

    monkeypatch.setattr(hosts, "get_arguments", get_arguments)
    source, destination, read = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    if is_down_at_switchover:
        if resumes_as_owner and not resumes_source:
            # After a vhost-user reconnect, the source's exit would fence the destination.
            source_socket_link.unlink()
        # QEMU's flush of the NBD disk delays the switchover until the gateway has returned.
        restart = threading.Timer(BLOCKED_SECONDS, cluster.start, ["gateway0"])
        restart.start()
        complete_migration(source, destination)
        restart.join()
        if not resumes_as_owner:
            hosts.wait_until_waiting(destination)
        if resumes_source:
            hosts.wait_for_attachment("gateway0", source)
            source.execute("cont")
            source.read(1)  # The report of the resume has cleared the record's mark.
    else:
        cluster.start("gateway0")
        assert source.read(1) == "b"
        complete_migration(source, destination)
    source.kill()

    # The scripted guest drives one device, so the monitor copies its buffer to the second disk.
    pattern = ord(destination.get_buffer_character(read))
    operation = "aio_write" if is_down_at_switchover else "write"  # A refused `write` blocks QEMU.
    command = f'qemu-io -d second/virtio-backend "{operation} -q -P {pattern} 0 4k"'
    if resumes_as_owner:
        attachment = {"gateway": "gateway1", "process_id": destination.pid, "connected": True}
        cluster.wait_until(lambda: nbd_volume.get_info()["attachment"] == attachment,
                           "the destination has volume1")
        if resumes_without_gateway:
            cluster.kill("gateway1")
            cluster.wait_until(lambda: not is_connected(destination), "QEMU has disconnected")
        destination.execute("cont")
        if resumes_without_gateway:
            cluster.start("gateway1")
    assert destination.execute("human-monitor-command", **{"command-line": command}) == ""
    time.sleep(BLOCKED_SECONDS)
    destination.kill()
    cluster.wait_until(lambda: nbd_volume.get_info()["owner"] is None, "volume1 has no owner")
    with connect(nbd_volume.get_uri("gateway1")) as handle:
        assert handle.pread(1, 0) == (b"\0" if is_down_at_switchover else b"a")
