"""NBD clients on another host than their gateway, where the network can delay a close."""

import ctypes
import os
import re
import shutil
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.cluster import MIB, NODES
from harness.processes import run_command, wait_until
from harness.raw_nbd import NBD_CMD_DISC, NBD_CMD_READ, RawNbdClient, encode_request, encode_write
from harness.volume import connect as connect_locally

pytestmark = pytest.mark.root

BLOCK_SIZE = 4096


@pytest.fixture
def cluster(new_cluster, network):
    """gateway1 accepts clients of other hosts."""
    new_cluster.stop("gateway1")
    shutil.rmtree(new_cluster.directory / "gateway1")
    new_cluster.run("cluster", "revoke", "gateway1")
    for arguments in (["gateway", f"gateway1={network.get_address('gateway1')}", "--socket=s",
                       "--all-volumes"],
                      ["nbd-client", "vm"]):
        new_cluster.run("cluster", "issue", *arguments, "--dir", new_cluster.directory)
    new_cluster.start("gateway1")
    return new_cluster


def call_on_control_host(cluster, function):
    def call_in_namespace():
        with open(cluster.command_prefix[1].removeprefix("--net=")) as namespace:
            assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
        return function()

    with ThreadPoolExecutor(1) as executor:
        return executor.submit(call_in_namespace).result()


@pytest.fixture
def connect(cluster, network, volume):
    """Returns a function that opens a connection from the control host to gateway1."""
    def open_handle():
        handle = nbd.NBD()
        handle.set_tls_certificates(str(cluster.directory / "vm"))
        handle.connect_uri(f"nbds://{network.get_address('gateway1')}/{volume.name}")
        return handle

    return lambda: call_on_control_host(cluster, open_handle)


def get_local_port(handle):
    with socket.socket(fileno=os.dup(handle.aio_get_fd())) as duplicate:
        return duplicate.getsockname()[1]


@pytest.mark.sanitize
@pytest.mark.parametrize("write_size", [BLOCK_SIZE, 512])
def test_r11_retransmitted_write_of_a_closed_connection(cluster, network, connect, write_size):
    old = connect()
    old_port = get_local_port(old)
    old.pwrite(b"a" * BLOCK_SIZE, 0)
    network.drop_connection(old_port, "gateway1")
    old.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * write_size)), 0)
    # The close waits behind this write, which exceeds the gateway's receive window.
    old.aio_pwrite(nbd.Buffer(4 * MIB), MIB)
    del old

    new = connect()
    new.pwrite(b"c" * BLOCK_SIZE, 0)
    network.heal()
    wait_until(lambda: not run_command(
        *cluster.process_prefixes["gateway1"], "ss", "-Htn", f"dport = :{old_port}").stdout,
        "the gateway has closed the old connection")
    assert new.pread(BLOCK_SIZE, 0) == b"c" * BLOCK_SIZE


def test_r11_close_reaches_handover_destination_after_the_takeover(cluster, network, volume,
                                                                   connect):
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
    destination = connect()
    port = get_local_port(destination)
    cluster.pause(*NODES)
    destination.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"a" * BLOCK_SIZE)), 0)
    wait_until(lambda: "taking the volume over" in cluster.read_log("gateway1"),
               "the write waits in the destination")
    cluster.pause("gateway1")
    cluster.resume(*NODES)
    network.drop_connection(port, "gateway1")
    del destination
    with connect_locally(volume.get_uri()) as source:
        source.pwrite(b"b" * BLOCK_SIZE, 0)
    cluster.resume("gateway1")
    wait_until(lambda: volume.get_info()["owner"] == "gateway1", "the destination has attached")
    network.heal()
    wait_until(lambda: re.search("detached|ending the session", cluster.read_log("gateway1")),
               "the destination's session has ended")
    destination = connect()
    assert destination.pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE
    destination.pwrite(b"c" * BLOCK_SIZE, 0)
    destination.pwrite(b"d" * BLOCK_SIZE, BLOCK_SIZE)
    assert destination.pread(2 * BLOCK_SIZE, 0) == b"c" * BLOCK_SIZE + b"d" * BLOCK_SIZE


def connect_raw_client(cluster, network, volume):
    certificates = cluster.directory / "vm"
    tls_context = ssl.create_default_context(cafile=certificates / "ca-cert.pem")
    tls_context.load_cert_chain(certificates / "client-cert.pem", certificates / "client-key.pem")
    stream = call_on_control_host(
        cluster, lambda: socket.create_connection((network.get_address("gateway1"), 10809)))
    return RawNbdClient(stream, volume.name, tls_context)


def test_volume_is_released_after_a_close_behind_a_waiting_request(cluster, network, volume):
    cluster.run("volume", "set", volume.name, "--bandwidth", "64K")
    client = connect_raw_client(cluster, network, volume)
    client.read(0, 32 * MIB)  # The next request waits 512 s for the rate limit.
    client.stream.sendall(encode_request(NBD_CMD_READ, 0, 1) + encode_request(NBD_CMD_DISC))
    time.sleep(0.5)
    client.stream.close()
    # After 60 s, the client's kernel would answer a keepalive with a reset.
    wait_until(lambda: volume.get_info()["owner"] is None, "the volume is released",
               timeout_seconds=45)


def test_reply_reaches_a_client_that_has_closed_its_sending_side(cluster, network, volume):
    client = connect_raw_client(cluster, network, volume)
    cluster.pause(*NODES)
    client.stream.sendall(encode_request(NBD_CMD_READ, 0, 1) + encode_request(NBD_CMD_DISC))
    socket.socket.shutdown(client.stream, socket.SHUT_WR)  # SSLSocket.shutdown would end TLS.
    time.sleep(3)  # The gateway checks for a close every second.
    cluster.resume(*NODES)
    assert client.receive_reply(1) == bytes(1)


def test_r11_close_that_follows_disc_reaches_handover_destination_late(cluster, network, volume):
    cluster.run("volume", "handover", "start", volume.name, "--to", "gateway1")
    destination = connect_raw_client(cluster, network, volume)
    port = destination.stream.getsockname()[1]
    cluster.pause(*NODES)
    destination.stream.sendall(encode_write(0, b"a" * BLOCK_SIZE) + encode_request(NBD_CMD_DISC))
    wait_until(lambda: "taking the volume over" in cluster.read_log("gateway1"),
               "the write waits in the destination")
    cluster.pause("gateway1")
    cluster.resume(*NODES)
    network.drop_connection(port, "gateway1")
    destination.stream.close()
    with connect_locally(volume.get_uri()) as source:
        source.pwrite(b"b" * BLOCK_SIZE, 0)
    cluster.resume("gateway1")
    wait_until(lambda: volume.get_info()["owner"] == "gateway1"
               or "detached" in cluster.read_log("gateway1"), "the destination has attached")
    network.heal()
    wait_until(lambda: re.search("detached|ending the session", cluster.read_log("gateway1")),
               "the destination's session has ended")
    with connect_locally(volume.get_uri("gateway1")) as reader:
        assert reader.pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE


@pytest.mark.sanitize
def test_open_connections_outlive_the_probes_for_later_ones(connect):
    handles = []
    for value in range(16):
        handles.append(connect())
        for handle in handles[::3]:
            handle.poll(10)  # libnbd would hang after a probe that no reply follows.
            handle.pwrite(bytes([value]) * BLOCK_SIZE, 0)
    assert all(handle.pread(BLOCK_SIZE, 0) == bytes([15]) * BLOCK_SIZE for handle in handles)


@pytest.mark.sanitize
def test_rate_limited_writes_of_a_revoked_client_do_not_run(cluster, volume, connect):
    with connect_locally(volume.get_uri()) as local:
        local.pwrite(b"a" * 2 * BLOCK_SIZE, 0)
    cluster.run("volume", "set", volume.name, "--bandwidth", "64K")
    # This client keeps the session, and so its queue.
    local_uri = f"nbd+unix:///{volume.name}?socket={cluster.directory}/gateway1/s"
    with connect_locally(local_uri) as local:
        remote = connect()
        remote.pread(32 * MIB, 0)  # The next request waits 512 s for the rate limit.
        remote.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"b" * BLOCK_SIZE)), 0)
        remote.aio_trim(BLOCK_SIZE, BLOCK_SIZE)
        remote.flush()  # Its reply shows that the gateway has queued both.
        cluster.run("cluster", "revoke", "vm", "--dir", cluster.directory)
        cluster.run("volume", "set", volume.name, "--bandwidth", 0)
        local.pwrite(b"a" * BLOCK_SIZE, 2 * BLOCK_SIZE)  # It commits after any earlier write.
        assert local.pread(3 * BLOCK_SIZE, 0) == b"a" * 3 * BLOCK_SIZE
