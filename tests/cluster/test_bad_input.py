"""Bad input gets an error that names its cause, and harms nothing."""

import contextlib
import errno
import filecmp
import os
import random
import socket
import struct

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, MIB
from harness.disks import copy_store
from harness.processes import TIMEOUT_SECONDS
from harness.volume import connect

NBD_CLIENT_FLAGS = struct.pack(">I", 3)
NBD_REQUEST_MAGIC = 0x25609513
NBD_CMD_WRITE = 1


def assert_refused(result, *expected_words):
    """Checks a failed command: a plain exit code, and every one of the words in its message."""
    assert result.returncode in (1, 2), result
    for word in expected_words:
        assert str(word).lower() in result.stderr.lower()


def send_until_closed(address, data, *, half_close=False):
    """Sends `data` and waits for the server to close the connection."""
    host, port = address.rsplit(":", 1)
    with socket.create_connection((host, int(port)), TIMEOUT_SECONDS) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(data)
            if half_close:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_WR)
            while connection.recv(65536):
                pass


def encode_nbd_option(option, data, size=None):
    return b"IHAVEOPT" + struct.pack(">II", option, len(data) if size is None else size) + data


def encode_nbd_write(size, magic=NBD_REQUEST_MAGIC):
    return struct.pack(">IHHQQI", magic, 0, NBD_CMD_WRITE, 1, 0, size)


@pytest.mark.sanitize
@pytest.mark.cluster_options(nbd_tcp=True)
def test_malformed_nbd_message_ends_only_its_connection(cluster, volume):
    address = cluster.run("volume", "uri", volume.name, "--tcp").stdout.split("/")[2]
    load = volume.start_load()
    load.wait_for_writes(MIB)
    handshake = NBD_CLIENT_FLAGS + encode_nbd_option(1, volume.name.encode())
    noise = random.Random(1).randbytes(MIB)
    for data in (b"GET / HTTP/1.1\r\n\r\n" * 4, NBD_CLIENT_FLAGS + noise, handshake + noise,
                 handshake + encode_nbd_write(BLOCK_SIZE, magic=1) + noise[:BLOCK_SIZE]):
        send_until_closed(address, data)
    for data in (b"", NBD_CLIENT_FLAGS + encode_nbd_option(7, b"", size=0xffffffff),
                 NBD_CLIENT_FLAGS + encode_nbd_option(7, b"\xff" * 6),
                 handshake + encode_nbd_write(0xffffffff) + noise,
                 handshake + encode_nbd_write(2 * BLOCK_SIZE) + noise[:BLOCK_SIZE + 1]):
        send_until_closed(address, data, half_close=True)
    load.wait_for_writes(MIB)
    assert load.get_counter("session_count") == 1
    volume.check_promises()


@pytest.mark.sanitize
def test_malformed_cluster_message_ends_only_its_connection(cluster, volume):
    load = volume.start_load()
    load.wait_for_writes(MIB)
    generator = random.Random(1)
    for node in cluster.get_status()["nodes"]:
        address = node["stores"][0]["address"]
        for data in (b"GET / HTTP/1.1\r\n\r\n" * 4, bytes(4096), b"\xff" * 4096,
                     generator.randbytes(MIB)):
            send_until_closed(address, data)
        for message_type in range(40):
            header = struct.pack("<IIIIQ", 0, message_type, 64, 0, 1)
            send_until_closed(address, header + generator.randbytes(64))
            send_until_closed(address, header, half_close=True)
    load.wait_for_writes(MIB)
    assert load.get_counter("session_count") == 1
    volume.check_promises()


@pytest.mark.sanitize
def test_out_of_range_request_fails_and_connection_continues(volume):
    with connect(volume.get_uri()) as handle:
        for offset in (volume.size, volume.size - 1, 2**63, 2**64 - 1):
            for send_request in (lambda: handle.pread(BLOCK_SIZE, offset),
                                 lambda: handle.pwrite(b"x" * BLOCK_SIZE, offset),
                                 lambda: handle.zero(BLOCK_SIZE, offset),
                                 lambda: handle.trim(BLOCK_SIZE, offset)):
                with pytest.raises(nbd.Error) as failure:
                    send_request()
                assert failure.value.errnum in (errno.EINVAL, errno.ENOSPC)
        assert handle.pread(BLOCK_SIZE, volume.size - BLOCK_SIZE) == bytes(BLOCK_SIZE)
    volume.check_promises()


def test_unknown_volume_is_named(cluster, volume):
    for command in (["info"], ["uri"], ["verify"], ["delete", "--yes"], ["resize", "--size=1G"],
                    ["force-recover", "--yes"]):
        assert_refused(cluster.run("volume", *command, "absent", check=False), "absent")
    with pytest.raises(nbd.Error, match="absent"):
        nbd.NBD().connect_uri(volume.get_uri().replace(volume.name, "absent"))


@pytest.mark.sanitize
def test_bad_name_or_size_creates_nothing(cluster, volume):
    def create(name, size):
        return cluster.run("volume", "create", "--size", size, "--", name, check=False)

    for name in ("", "a/b", "../a", "a\nb", "x" * 5000):
        assert_refused(create(name, "1M"), "name")
    for size in ("0", "-1", "4097", "ten", "1X", "1e30", "99999999999P"):
        assert_refused(create("other", size), "size")
    assert_refused(create("other", "1T"), "full")
    assert_refused(create(volume.name, "1M"), volume.name, "exists")
    assert_refused(cluster.run("volume", "resize", volume.name, "--size=1M", check=False))
    assert [(entry["name"], entry["size_bytes"]) for entry in cluster.get_status()["volumes"]] == [
        (volume.name, volume.size)]


def test_delete_needs_confirmation_and_detached_volume(cluster, volume):
    assert_refused(cluster.run("volume", "delete", volume.name, check=False), "--yes")
    load = volume.start_load()
    load.wait_for_writes(MIB)
    assert_refused(cluster.run("volume", "delete", volume.name, "--yes", check=False), "gateway0")
    load.wait_for_writes(MIB)
    volume.check_promises()


def test_bad_configuration_names_file_and_key(new_cluster, directory):
    new_cluster.configure()
    valid_text = new_cluster.get_config_path("node0").read_text()
    path = directory / "bad.toml"
    assert_refused(new_cluster.run("node", "--config", path, check=False), path)
    for text, expected_word in (
            ("[cluster", path),
            (valid_text.replace("[node]", "[node]\nflusher_cuont = 1"), "flusher_cuont"),
            (valid_text.replace("[node]", "[node]\nflusher_count = 0"), "flusher_count"),
            (valid_text.replace("[node]", '[node]\nflusher_count = "many"'), "flusher_count"),
            ('[node]\nname = "node0"', "missing")):
        path.write_text(text)
        assert_refused(new_cluster.run("node", "--config", path, check=False), path, expected_word)


def test_port_in_use_is_named(new_cluster):
    new_cluster.configure(nbd_tcp=True)
    for port in range(new_cluster.base_port, new_cluster.base_port + 6):
        with socket.create_server(("127.0.0.1", port)):
            assert_refused(new_cluster.run_dev("up", check=False), port, "in use")
    new_cluster.start_all()


def assert_store_refused(cluster, directory, *expected_words):
    """Checks that node0 does not start, and leaves its store file unchanged."""
    path = cluster.get_store_path("node0")
    copy_store(path, directory / "original")
    result = cluster.run("node", "--config", cluster.get_config_path("node0"), check=False)
    assert_refused(result, path.name, *expected_words)
    assert filecmp.cmp(path, directory / "original", shallow=False)


@pytest.mark.cluster_options(store_size="512M")
def test_device_with_foreign_data_is_formatted_only_when_forced(cluster, directory):
    cluster.stop("node0")
    path = cluster.get_store_path("node0")
    with path.open("r+b") as store:
        store.write(os.urandom(4 * MIB))
        store.truncate(4 * MIB)
        store.truncate(512 * MIB)
    assert_store_refused(cluster, directory, "foreign", "--force")
    format_command = ["node", "format", path, "--config", cluster.get_config_path("node0")]
    assert_refused(cluster.run(*format_command, check=False), "foreign")
    assert filecmp.cmp(path, directory / "original", shallow=False)
    cluster.run(*format_command, "--force")
    cluster.start("node0")
    assert cluster.get_store_status("node0")["state"] == "up"


@pytest.mark.cluster_options(store_size="512M")
def test_store_of_another_cluster_is_refused(cluster, directory):
    cluster.stop("node0")
    config_path = cluster.get_config_path("node0")
    valid_text = config_path.read_text()
    with cluster.edit_config("node0") as config:
        config["cluster"]["id"] = "1234"
    assert_refused(cluster.run("node", "--config", config_path, check=False), "cluster", "1234")
    cluster.run("node", "format", "--force", cluster.get_store_path("node0"), "--config",
                config_path)
    config_path.write_text(valid_text)
    assert_store_refused(cluster, directory, "cluster", "1234")


@pytest.mark.cluster_options(store_size="512M")
def test_store_of_newer_format_is_refused(cluster, directory):
    cluster.stop("node0")
    with cluster.get_store_path("node0").open("r+b") as store:
        for superblock_offset in (0, MIB // 2):
            os.pwrite(store.fileno(), struct.pack("<I", 1000), superblock_offset + 4)
    assert_store_refused(cluster, directory, "newer", "version 1000")


def test_second_opener_of_store_is_refused(cluster, volume, directory):
    load = volume.start_load()
    config_path = directory / "cluster" / "node0" / "second.toml"
    config_path.write_text(cluster.get_config_path("node0").read_text().replace(
        cluster.get_store_status("node0")["address"], f"127.0.0.1:{cluster.base_port + 15}"))
    path = cluster.get_store_path("node0")
    for command in (["node"], ["node", "format", "--force", path]):
        assert_refused(cluster.run(*command, "--config", config_path, check=False), path.name)
    load.wait_for_writes(MIB)
    volume.check_promises()
