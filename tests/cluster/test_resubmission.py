"""Writes that are executed again after a gateway restart (docs/guarantees.md)."""

import contextlib
import subprocess
import time
import xml.etree.ElementTree as ElementTree

import pytest

from harness.cluster import BLOCK_SIZE, NODES
from harness.processes import TIMEOUT_SECONDS
from harness.raw_nbd import RawNbdClient, connect_to_gateway, encode_write
from harness.vhost_user import BUFFER_ADDRESS, FrontEnd

OLD_DATA, NEW_DATA = b"a" * BLOCK_SIZE, b"b" * BLOCK_SIZE
OLD_ADDRESS, NEW_ADDRESS = BUFFER_ADDRESS, BUFFER_ADDRESS + BLOCK_SIZE

# Enough for a gateway that has attached the volume to fetch a request that it must leave waiting.
FETCH_SECONDS = 0.5


def is_connected(volume):
    return volume.get_info()["holders"][0]["connected"]


@pytest.fixture
def front_end(cluster, volume):
    disk = cluster.run("volume", "attach-args", volume.name, "--format", "libvirt").stdout
    socket_path = ElementTree.fromstring(disk).find("source").get("path")
    with contextlib.closing(FrontEnd(socket_path, 3 * BLOCK_SIZE, queue_count=2)) as front_end:
        front_end.memory[OLD_ADDRESS:NEW_ADDRESS + BLOCK_SIZE] = OLD_DATA + NEW_DATA
        assert front_end.read(0, BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
        yield front_end


@pytest.mark.parametrize("starts_queues_together", [True, False])
def test_resubmitted_write_does_not_replace_a_new_one_of_another_queue(cluster, volume, front_end,
                                                                       starts_queues_together):
    cluster.pause(*NODES)
    front_end.submit_write(0, BLOCK_SIZE, 1, OLD_ADDRESS)
    cluster.wait_until(lambda: front_end.is_marked_in_flight(1), "the write is fetched")
    cluster.kill("gateway0")
    cluster.resume(*NODES)
    cluster.wait_until(lambda: not is_connected(volume), "the session has ended")
    front_end.submit_write(0, BLOCK_SIZE, 0, NEW_ADDRESS)
    cluster.start("gateway0")
    front_end.connect([0])
    if not starts_queues_together:
        cluster.wait_until(lambda: is_connected(volume), "the volume is attached")
        time.sleep(FETCH_SECONDS)
    front_end.start_queue(1)
    for queue_index in (0, 1):
        front_end.wait_for_completion(queue_index)
    assert front_end.read(0, BLOCK_SIZE, 0) == NEW_DATA


def test_completed_write_that_is_still_marked_in_flight_is_not_resubmitted(cluster, front_end):
    for queue_index, address in [(1, OLD_ADDRESS), (0, NEW_ADDRESS)]:
        front_end.submit_write(0, BLOCK_SIZE, queue_index, address)
        front_end.wait_for_completion(queue_index)
    cluster.kill("gateway0")
    front_end.restore_inflight_mark(1)
    cluster.start("gateway0")
    front_end.connect([0, 1])
    for queue_index in (0, 1):
        assert front_end.read(0, BLOCK_SIZE, queue_index) == NEW_DATA


def test_write_that_qemu_resends_changes_only_its_own_bytes_before_it_completes(cluster, volume):
    socket_path = cluster.directory / "gateway0" / "nbd.sock"
    options = (f"driver=nbd,server.type=unix,server.path={socket_path},export={volume.name},"
               f"reconnect-delay={int(TIMEOUT_SECONDS)}")
    with subprocess.Popen(["timeout", str(TIMEOUT_SECONDS), "qemu-io", "--image-opts", options],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as client:
        def read_until_prompt():
            output = b""
            while not output.endswith(b"qemu-io> "):
                output += client.stdout.read(1) or pytest.fail(f"qemu-io exited after {output}")
            return output

        def run_io_command(command):
            client.stdin.write(f"{command}\n".encode())
            assert b"failed" not in read_until_prompt(), command

        read_until_prompt()
        run_io_command("write -P 1 0 4k")
        cluster.pause(*NODES)
        run_io_command("aio_write -q -P 2 512 512")
        cluster.wait_until(lambda: "offset 512" in cluster.read_log("gateway0"),
                           "the gateway reports the write as slow")
        cluster.kill("gateway0")
        cluster.resume(*NODES)
        cluster.start("gateway0")
        for command in ("write -P 3 0 512", "aio_flush", "read -P 2 512 512", "write -P 4 512 512"):
            run_io_command(command)
        cluster.kill("gateway0")
        cluster.start("gateway0")
        for pattern, offset in [(3, 0), (4, 512), (1, 1024)]:
            run_io_command(f"read -P {pattern} {offset} 512")
    assert client.returncode == 0


class RevertedReadError(Exception):
    """A read returned content that an earlier read had shown as replaced."""


@pytest.mark.xfail(strict=True, raises=RevertedReadError, reason="a resend looks like a new write")
def test_resent_write_does_not_replace_a_write_that_was_read(cluster, volume):
    first, second = (RawNbdClient(connect_to_gateway(cluster), volume.name) for _ in range(2))
    first.stream.sendall(encode_write(0, OLD_DATA))  # The restart loses its reply.
    cluster.wait_until(lambda: second.read(0, BLOCK_SIZE) == OLD_DATA, "the write is visible")
    second.write(0, NEW_DATA)
    assert second.read(0, BLOCK_SIZE) == NEW_DATA
    cluster.kill("gateway0")
    cluster.start("gateway0")
    reconnected = RawNbdClient(connect_to_gateway(cluster), volume.name)
    reconnected.write(0, OLD_DATA)
    if reconnected.read(0, BLOCK_SIZE) != NEW_DATA:
        raise RevertedReadError
