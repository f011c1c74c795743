"""A gateway restarts in place on SIGUSR2, and keeps the connections of its clients."""

import contextlib
import json
import os
import random
import re
import signal
import socket
from pathlib import Path

import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.guest import Guest, build_initramfs, get_attach_arguments
from harness.processes import TIMEOUT_SECONDS, start_child
from harness.raw_nbd import (NBD_CMD_READ, RawNbdClient, connect_to_gateway, encode_request,
                             encode_write)
from harness.volume import connect


def send_reload_signal(cluster):
    os.kill(cluster.get_pid("gateway0"), signal.SIGUSR2)


def wait_for_log_count(cluster, text, count):
    cluster.wait_until(lambda: cluster.read_log("gateway0").count(text) >= count,
                       f"the gateway has logged '{text}' {count} times", 0.01)


def reload_gateway(cluster):
    ready_count = cluster.read_log("gateway0").count("is ready")
    send_reload_signal(cluster)
    wait_for_log_count(cluster, "is ready", ready_count + 1)


def list_store_connections(cluster):
    """Returns the inodes of the gateway's sockets that are connected to a store."""
    ports = {int(cluster.read_config(node)["node"]["stores"][0]["listen"].rpartition(":")[2])
             for node in NODES}
    process_directory = Path(f"/proc/{cluster.get_pid('gateway0')}")
    targets = set()
    for path in (process_directory / "fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.add(os.readlink(path))
    rows = [line.split() for line in (process_directory / "net/tcp").read_text().splitlines()[1:]]
    return {row[9] for row in rows
            if int(row[2].rpartition(":")[2], 16) in ports and f"socket:[{row[9]}]" in targets}


def assert_closed(client):
    with pytest.raises((ConnectionResetError, BrokenPipeError)):
        client.read(0, 1)


@pytest.mark.sanitize
@pytest.mark.threads
@pytest.mark.parametrize("options", [(), ("--vhost-user", "--queues", 3)], ids=["nbd", "vhost"])
def test_checked_load_continues_without_a_reconnect(cluster, create_volume, directory, options):
    volumes = [create_volume(f"volume{index}", 4 * MIB) for index in range(3)]
    report_path = directory / "report.json"
    with report_path.open("wb") as report_file:
        load = start_child(["env", f"WALBD_CONFIG={cluster.get_config_path()}", cluster.executable,
                            "bench", *(volume.name for volume in volumes), *options, "--overwrite",
                            "--depth", 12, "--read-percent", 30, "--pattern", "zipf", "--prefill",
                            "--read-back", "--warmup", 0, "--duration", 3600, "--json", "--quiet",
                            "--rate-limit", 2000, "--timeout", TIMEOUT_SECONDS], report_file)

    def wait_for_writes(byte_count):
        def get_journal_bytes():
            assert load.poll() is None, report_path.read_text()
            return cluster.get_statistic("node0", "journal_written_bytes")

        target = get_journal_bytes() + byte_count
        cluster.wait_until(lambda: get_journal_bytes() >= target, "writes continue", 0.02)

    try:
        wait_for_writes(16 * MIB)
        for _ in range(4):
            reload_gateway(cluster)
            wait_for_writes(MIB)
        load.send_signal(signal.SIGINT)
        assert load.wait(TIMEOUT_SECONDS) == 0, report_path.read_text()
    finally:
        load.kill()
    report = json.loads(report_path.read_text())
    assert report["reconnect_count"] == 0 and report["reads"]["count"] > 0
    for volume in volumes:
        volume.wait_until_healthy()
        volume.verify()


def test_partial_request_and_unread_replies_are_kept(cluster, volume):
    content = random.randbytes(MIB)
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)
    client.write(0, content)
    request = encode_write(MIB, content[:2 * BLOCK_SIZE])
    client.stream.sendall(4 * encode_request(NBD_CMD_READ, 0, MIB) + request[:BLOCK_SIZE])
    for _ in range(2):
        reload_gateway(cluster)
    assert all(client.receive_reply(MIB) == content for _ in range(4))
    client.stream.sendall(request[BLOCK_SIZE:])
    client.receive_reply()
    assert client.read(MIB, 2 * BLOCK_SIZE) == content[:2 * BLOCK_SIZE]


def test_reload_waits_for_the_connections_of_the_previous_one(cluster, volume):
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)
    client.write(0, b"data")
    cluster.pause(*NODES[1:])  # The connection cannot resume without a quorum.
    reload_gateway(cluster)
    send_reload_signal(cluster)
    wait_for_log_count(cluster, "gateway0: restarting", 2)
    cluster.resume(*NODES[1:])
    wait_for_log_count(cluster, "is ready", 3)
    assert client.read(0, 4) == b"data"


def test_reloads_leak_no_file_descriptor(cluster, volume):
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)

    def count_descriptors_after_reload():
        reload_gateway(cluster)
        client.write(0, b"data")
        return len(list(Path(f"/proc/{cluster.get_pid('gateway0')}/fd").iterdir()))

    # A gateway also has some files open only briefly.
    first_count = count_descriptors_after_reload()
    assert min([count_descriptors_after_reload() for _ in range(8)][4:]) < first_count + 4


@pytest.mark.parametrize("is_encrypted", [
    pytest.param(value, marks=pytest.mark.cluster_options(encrypt_local=value))
    for value in (True, False)])
def test_reload_opens_no_connection_to_a_store(cluster, create_volume, is_encrypted):
    volumes = [create_volume(f"volume{index}") for index in range(2)]
    first, client = (RawNbdClient(connect_to_gateway(cluster), volume.name) for volume in volumes)
    client.write(0, b"data")
    cluster.wait_until(
        lambda: all(replica["state"] == "following"
                    for volume in volumes for replica in volume.get_info()["replicas"]),
        "every handshake is complete", 0.02)
    first.stream.close()  # The default assignment would now move the other volume to its loop.
    wait_for_log_count(cluster, "detached", 1)
    first_connections = list_store_connections(cluster)
    for content in (b"1234", b"5678"):
        reload_gateway(cluster)
        client.write(0, content)
        assert client.read(0, 4) == content
        connections = list_store_connections(cluster)
        assert len(connections) >= len(NODES) and connections <= first_connections


@pytest.mark.parametrize("key, default_name",
                         [("ca_file", "ca-cert.pem"), ("certificate_file", "cert.pem")])
def test_changed_credentials_end_the_store_connections(cluster, volume, key, default_name):
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)
    client.write(0, b"data")
    first_connections = list_store_connections(cluster)
    assert first_connections
    name = cluster.read_config("gateway0")["cluster"].get(key, default_name)
    with (cluster.directory / "gateway0" / name).open("a") as file:
        file.write("\n")
    reload_gateway(cluster)
    assert client.read(0, 4) == b"data"
    assert not list_store_connections(cluster) & first_connections


def test_dev_stop_ends_a_reloaded_gateway(cluster):
    for _ in range(2):
        reload_gateway(cluster)
    cluster.stop("gateway0")


@pytest.mark.cluster_options(gateways=2)
def test_r12_connection_closes_if_another_session_came_between(cluster, volume):
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)
    client.write(0, b"first")
    cluster.pause(*NODES[1:])  # The connection cannot resume without a quorum.
    reload_gateway(cluster)
    cluster.pause("gateway0")
    cluster.resume(*NODES[1:])
    with connect(volume.get_uri("gateway1")) as handle:
        handle.pwrite(b"other", 0)
    cluster.resume("gateway0")
    assert_closed(client)
    wait_for_log_count(cluster, "another session has attached the volume", 1)


def test_only_the_connection_whose_write_has_no_quorum_closes(cluster, create_volume):
    idle, blocked = (RawNbdClient(connect_to_gateway(cluster), create_volume(name).name)
                     for name in ("idle", "blocked"))
    idle.write(0, b"data")
    cluster.pause(*NODES[1:])
    blocked.stream.sendall(encode_write(0, b"data"))
    wait_for_log_count(cluster, "has waited", 1)
    reload_gateway(cluster)
    assert_closed(blocked)
    cluster.resume(*NODES[1:])
    assert idle.read(0, 4) == b"data"
    # A store connection that kept the earlier session's claim would refuse this session.
    RawNbdClient(connect_to_gateway(cluster), "blocked").write(0, b"data")


def test_new_single_connection_closes_the_saved_one(cluster, volume):
    old = RawNbdClient(connect_to_gateway(cluster), f"{volume.name}@single")
    old.write(0, b"old")
    cluster.pause(*NODES[1:])
    reload_gateway(cluster)
    stream = connect_to_gateway(cluster)
    cluster.resume(*NODES[1:])
    RawNbdClient(stream, f"{volume.name}@single").write(0, b"new")
    assert_closed(old)


@pytest.mark.cluster_options(nbd_tcp=True)
def test_tcp_connection_closes(cluster, volume):
    host, _, port = cluster.read_config("gateway0")["gateway"]["listen"][-1].rpartition(":")
    client = RawNbdClient(socket.create_connection((host, int(port))), volume.name)
    client.write(0, b"data")
    reload_gateway(cluster)
    assert_closed(client)
    client = RawNbdClient(socket.create_connection((host, int(port))), volume.name)
    assert client.read(0, 4) == b"data"


def test_gateway_continues_if_its_new_configuration_is_invalid(cluster, volume):
    client = RawNbdClient(connect_to_gateway(cluster), volume.name)
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["threads"] = -1
    send_reload_signal(cluster)
    wait_for_log_count(cluster, "continues without a restart", 1)
    client.write(0, b"data")
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["threads"] = 2
    reload_gateway(cluster)
    assert client.read(0, 4) == b"data"


@pytest.mark.parametrize("front_end", ["vhost-user", "nbd"])
def test_guest_needs_no_reconnect(cluster, volume, directory, qemu_version, front_end):
    arguments = [re.sub(r",reconnect(-delay|-ms)?=\d+", "", argument)
                 for argument in get_attach_arguments(cluster, volume.name, front_end)]
    assert "reconnect" not in " ".join(arguments).replace(str(cluster.directory), "")
    with contextlib.closing(Guest(directory, build_initramfs(directory), arguments)) as guest:
        guest.wait_for_boot()
        guest.run("""(while dd if=/dev/zero of=/dev/vda bs=4k count=100 oflag=direct; do
                        echo >>/tmp/progress; done) >/dev/null 2>&1 & touch /tmp/progress""")
        for is_paused in (False, True, False):
            if is_paused:
                guest.execute("stop")
            reload_gateway(cluster)
            if is_paused:
                guest.execute("cont")
            guest.run("echo -n >/tmp/progress; "
                      "until [ $(wc -l </tmp/progress) -gt 1 ]; do :; done")
        if front_end == "vhost-user":
            cluster.run("volume", "resize", volume.name, "--size", 2 * volume.size)
            cluster.wait_until(
                lambda: int(guest.run("cat /sys/block/vda/size")) * 512 == 2 * volume.size,
                "the guest's disk has grown")
        guest.assert_no_io_errors()
        assert cluster.read_log("gateway0").count("resuming 1 connections") == 3
    cluster.wait_until(lambda: not volume.get_info()["holders"], "the attachment ends")
