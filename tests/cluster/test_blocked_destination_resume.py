"""V13: a destination's `cont` returns before its source exits, although it writes an NBD volume."""

import concurrent.futures
import contextlib
import re

import pytest

from harness.attachments import VmHosts
from harness.cluster import MIB
from harness.processes import TIMEOUT_SECONDS, run_command
from harness.scripted_vm import BLOCKED_SECONDS
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


def get_node_arguments(disk, gateway):
    """Returns the arguments of an NBD block node without a device, and its node name."""
    arguments = disk.get_arguments(gateway)
    node = arguments[arguments.index("-blockdev") + 1]
    return ["-blockdev", node], re.search("node-name=([^,]+)", node)[1]


def assert_resumes_before_source_exit(source, destination):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        resumption = executor.submit(destination.execute, "cont")
        with contextlib.suppress(TimeoutError):
            resumption.result(TIMEOUT_SECONDS / 2)
        has_resumed = resumption.done()
        source.kill()
        resumption.result()
    assert has_resumed, "the destination's monitor was blocked until the source had exited"


@pytest.mark.parametrize("front_end", ["vhost-user"])
@pytest.mark.parametrize("is_writable,size", [(False, MIB), (True, MIB), (True, 4 * MIB)])
def test_destination_resumes_with_a_pflash_volume(cluster, hosts, create_volume, directory,
                                                  qemu_version, is_writable, size):
    nvram = VmHosts(cluster, create_volume("nvram", size=size), directory, "nbd")
    firmware = directory / "firmware"

    def get_flash_arguments(gateway):
        arguments, node_name = get_node_arguments(nvram, gateway)
        return [*arguments, "-blockdev", f"file,node-name=code,read-only=on,filename={firmware}",
                "-blockdev",
                f"raw,node-name=vars,file={node_name},read-only={'off' if is_writable else 'on'}",
                "-machine", "pflash0=code,pflash1=vars"]

    # The reset vector holds one loop of `hlt`.
    firmware.write_bytes(bytes(0xfff0) + b"\xf4\xeb\xfd".ljust(16, b"\0"))
    source = hosts.start_vm(arguments=get_flash_arguments("gateway0"))
    source.write(0, "a")
    for disk in hosts, nvram:
        disk.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1", [*get_flash_arguments("gateway1"), "-S"])
    source.migrate_to(destination, uri)
    assert_resumes_before_source_exit(source, destination)


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("gateway", ["gateway1", "gateway0"], ids=["control", "trigger"])
def test_destination_activates_a_bitmap_after_a_gateway_restart(cluster, hosts, create_volume,
                                                                directory, gateway):
    image = VmHosts(cluster, create_volume("image", size=16 * MIB), directory, "nbd")
    run_command("qemu-img", "create", "-f", "qcow2", image.get_uri(), "8M")

    def get_image_arguments(gateway_name):
        arguments, node_name = get_node_arguments(image, gateway_name)
        return [*arguments, "-blockdev", f"qcow2,node-name=image,file={node_name}"]

    source = hosts.start_vm(arguments=get_image_arguments("gateway0"))
    source.execute("block-dirty-bitmap-add", node="image", name="backup", persistent=True)
    for disk in hosts, image:
        disk.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1", [*get_image_arguments("gateway1"), "-S"])
    destination.execute("migrate-set-capabilities",
                        capabilities=[{"capability": "late-block-activate", "state": True}])
    source.migrate_to(destination, uri)
    hosts.restart_gateway(gateway)
    assert_resumes_before_source_exit(source, destination)


# QEMU splits the write of 64 MiB, which is the size of an AArch64 variable store.
@pytest.mark.parametrize("size", [MIB, 64 * MIB])
def test_whole_volume_write_waits_only_if_it_changes_a_byte(cluster, create_volume, directory,
                                                            request, size):
    nvram = VmHosts(cluster, create_volume("nvram", size=size), directory, "nbd")
    request.addfinalizer(nvram.close)
    with connect(nvram.get_uri()) as handle:
        for offset in range(0, size, MIB):
            handle.pwrite(b"a" * MIB, offset)
    nvram.wait_until_free()
    source = nvram.start_vm()
    assert source.read(0) == "a"
    nvram.run_volume("handover", "start", "--to", "gateway1")
    destination = nvram.start_running_destination(source, "gateway1")
    device_path = destination.execute("query-block")[0]["qdev"]

    def fill_volume(character):
        command = f'qemu-io -d {device_path} "write -P {ord(character)} 0 {size}"'
        return destination.execute("human-monitor-command", **{"command-line": command})

    assert fill_volume("a") == ""
    nvram.wait_for_attachment("gateway0", source)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        write = executor.submit(fill_volume, "b")
        is_waiting = not concurrent.futures.wait([write], BLOCKED_SECONDS).done
        source.kill()
        assert write.result() == ""
    assert is_waiting
    assert destination.read(0) == "b"


def test_source_write_after_an_unchanged_write_fences_the_destination(cluster, create_volume,
                                                                      directory):
    with contextlib.closing(VmHosts(cluster, create_volume("nvram", size=MIB), directory,
                                    "nbd")) as nvram:
        source = nvram.start_vm()
        assert source.read(0) == "\0"
        nvram.run_volume("handover", "start", "--to", "gateway1")
        destination = nvram.start_running_destination(source, "gateway1")
        command = f'qemu-io -d {destination.execute("query-block")[0]["qdev"]} "write -P 0 0 64k"'
        assert destination.execute("human-monitor-command", **{"command-line": command}) == ""
        source.write(0, "s")
        source.kill()
        cluster.wait_until(lambda: nvram.volume.get_info()["owner"] != "gateway0",
                           "the source's attachment has ended")
        destination.assert_blocked(destination.submit_write(0, "x"))


@pytest.mark.parametrize("front_end", ["nbd"])
def test_unchanged_write_does_not_overtake_a_waiting_write(cluster, hosts):
    source = hosts.start_vm()
    assert source.read(0) == "\0"
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination = hosts.start_running_destination(source, "gateway1")
    command = f'qemu-io -d {destination.execute("query-block")[0]["qdev"]} "write -P 0 64k 64k"'
    assert destination.execute("human-monitor-command", **{"command-line": command}) == ""
    requests = []
    for character in "b\0":
        requests.append(destination.submit_write(0, character))
        destination.assert_blocked(*requests)
    source.kill()
    for request in requests:
        destination.wait_for(request)
    assert destination.read(0) == "\0"
