"""A read-only volume is not written, and a read-only client reads no later writer's data."""

import contextlib

import nbd
import pytest

from harness.cluster import BLOCK_SIZE
from harness.processes import run_command
from harness.raw_nbd import RawNbdClient, connect_to_gateway, encode_write
from harness.volume import connect

OLD_CONTENT = b"o" * BLOCK_SIZE
NEW_CONTENT = b"n" * BLOCK_SIZE


def write_with_other_process(uri):
    return run_command("qemu-io", "-f", "raw", uri, "-c", "write -P 2 0 4k", check=False)


def assert_write_is_not_acknowledged(client):
    with contextlib.suppress(ConnectionResetError):
        assert client.receive_bytes(16)[4:8] != bytes(4), "the write was acknowledged"


def test_silent_session_does_not_write_after_set_read_only(cluster, volume):
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)
    client.write(0, OLD_CONTENT)
    cluster.pause("gateway0")
    cluster.wait_until(
        lambda: cluster.run("volume", "set", volume.name, "--read-only",
                            check=False).returncode == 0,
        "the volume is read-only")
    client.stream.sendall(encode_write(0, NEW_CONTENT))
    cluster.resume("gateway0")
    assert_write_is_not_acknowledged(client)
    with connect(volume.get_uri()) as reader:
        assert reader.pread(BLOCK_SIZE, 0) == OLD_CONTENT


def test_standby_does_not_write_after_set_read_only(cluster, volume):
    with connect(volume.get_uri()) as writer:
        writer.pwrite(OLD_CONTENT, 0)
    cluster.run("volume", "takeover", volume.name, "--to", "gateway0", "--yes")
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)
    cluster.pause("gateway0")
    cluster.wait_until(
        lambda: cluster.run("volume", "set", volume.name, "--read-only",
                            check=False).returncode == 0,
        "the volume is read-only")
    client.stream.sendall(encode_write(0, NEW_CONTENT))
    cluster.resume("gateway0")
    assert_write_is_not_acknowledged(client)
    with connect(volume.get_uri()) as reader:
        assert reader.pread(BLOCK_SIZE, 0) == OLD_CONTENT


@pytest.mark.parametrize("reader_suffix, writer_suffix", [("@ro", "@{id}"), ("@ro@{id}", "")],
                         ids=["plain_reader", "vm_reader"])
def test_reader_excludes_writers_after_a_takeover(cluster, volume, reader_suffix, writer_suffix):
    def get_uri(suffix):
        name = volume.name + suffix.format(id=volume.get_info()["id"])
        return volume.get_uri().replace(f"/{volume.name}?", f"/{name}?")

    with connect(volume.get_uri()) as writer:
        writer.pwrite(OLD_CONTENT, 0)
    cluster.run("volume", "takeover", volume.name, "--to", "gateway0", "--yes")
    with connect(get_uri(reader_suffix)) as reader:
        assert write_with_other_process(get_uri(writer_suffix)).returncode != 0
        assert reader.pread(BLOCK_SIZE, 0) == OLD_CONTENT


@pytest.mark.cluster_options(gateways=2)
def test_reader_at_a_handover_destination_is_closed_by_a_new_writer(cluster, volume):
    with connect(volume.get_uri()) as writer:
        writer.pwrite(OLD_CONTENT, 0)
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
    reader = nbd.NBD()
    reader.connect_uri(volume.get_uri("gateway1").replace(f"/{volume.name}?",
                                                          f"/{volume.name}@ro?"))
    assert reader.pread(BLOCK_SIZE, 0) == OLD_CONTENT
    assert write_with_other_process(volume.get_uri()).returncode == 0
    with pytest.raises(nbd.Error):
        reader.pread(BLOCK_SIZE, 0)
