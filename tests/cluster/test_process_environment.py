"""Descriptor limits, stalled logs, clocks, signals, address families and same-host connections."""

import contextlib
import os
import resource
import shutil
import signal
import socket
import subprocess
import threading
import time

import pytest

from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.processes import run_command
from harness.raw_nbd import RawNbdClient, connect_to_gateway


def test_idle_clients_leave_descriptors_for_store_connections(new_cluster):
    cluster = new_cluster
    cluster.configure()
    cluster.start_all()
    cluster.run("volume", "create", "disk", "--size", "16M")
    client = RawNbdClient(connect_to_gateway(cluster), "disk")
    resource.prlimit(cluster.get_pid("gateway0"), resource.RLIMIT_NOFILE, (128, 128))
    with contextlib.ExitStack() as stack:
        for _ in range(600):
            stack.enter_context(connect_to_gateway(cluster))
        cluster.wait_until(lambda: "cannot accept" in cluster.read_log("gateway0"),
                           "the gateway has stopped accepting")
        # The write alone would also complete when the idle clients have timed out.
        assert len(os.listdir(f"/proc/{cluster.get_pid('gateway0')}/fd")) < 120
        for node in NODES[:2]:
            cluster.stop(node)
            time.sleep(0.5)  # The gateway retries to accept every 100 ms.
            cluster.start(node)
        client.write(0, b"data")
        assert client.read(0, 4) == b"data"


def test_command_names_the_instructions_that_the_cpu_lacks(new_cluster):
    if not shutil.which("qemu-x86_64"):
        pytest.skip("needs qemu-user")
    new_cluster.configure()
    result = subprocess.run(
        ["qemu-x86_64", "-cpu", "Nehalem", new_cluster.executable, "status", "--config",
         new_cluster.get_config_path()],
        cwd=new_cluster.directory, capture_output=True, text=True, timeout=120)
    assert result.returncode == 1 and "needs: AES-NI PCLMULQDQ" in result.stderr, result


def test_gateway_serves_while_its_log_pipe_is_full(cluster, volume):
    def try_connect():
        with contextlib.suppress(FileNotFoundError, ConnectionRefusedError):
            return connect_to_gateway(cluster)

    cluster.stop("gateway0")
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    filler_size = os.write(writer, bytes(MIB))
    os.set_blocking(writer, True)
    gateway = subprocess.Popen(
        [cluster.executable, "gateway", "--config", cluster.get_config_path("gateway0")],
        stderr=writer)
    try:
        client = RawNbdClient(cluster.wait_until(try_connect, "the gateway listens"), volume.name)
        client.write(0, b"data")
        assert os.read(reader, filler_size) == bytes(filler_size)
        client.stream.sendall(b"x" * 28)  # The gateway logs a malformed request before it closes.
        assert client.stream.recv(1) == b""
        assert b"log messages, because standard error was not writable" in os.read(reader, MIB)
    finally:
        os.close(reader)
        os.close(writer)
        gateway.terminate()
        gateway.wait()
    cluster.start("gateway0")


def test_node_waits_until_its_certificate_is_valid(cluster):
    def start_waiting_node():
        log_size = len(cluster.read_log("node0"))
        cluster.start("node0", wait=False)
        cluster.wait_until(lambda: "not yet valid" in cluster.read_log("node0")[log_size:],
                           "node0 has read its certificate")

    cluster.stop("node0")
    path = cluster.directory / "node0/cert.pem"
    valid_path = path.rename(path.with_suffix(".valid"))
    x509 = ("openssl", "x509", "-copy_extensions", "copy", "-out", path)
    run_command(*x509, "-x509toreq", "-in", valid_path, "-key", path.with_name("key.pem"))
    run_command("faketime", "+30 days", *x509, "-req", "-in", path,
                "-CA", cluster.directory / "ca-cert.pem",
                "-CAkey", cluster.directory / "ca-key.pem")
    start_waiting_node()
    cluster.stop("node0")
    start_waiting_node()
    valid_path.replace(path)
    cluster.wait_until(lambda: cluster.has_become_ready("node0"), "node0 is ready")


def test_gateway_creates_the_directory_of_its_socket(cluster, volume):
    cluster.stop("gateway0")
    socket_path = cluster.directory / "run/s"
    with cluster.edit_config("gateway0") as config:
        config["gateway"]["listen"] = [f"unix:{socket_path}"]
    cluster.start("gateway0")
    with socket.socket(socket.AF_UNIX) as stream:
        stream.connect(str(socket_path))
        assert RawNbdClient(stream, volume.name).read(0, 4) == bytes(4)


def test_servers_continue_after_sighup(cluster, create_volume):
    for name in (*NODES, "gateway0", "controller0"):
        os.kill(cluster.get_pid(name), signal.SIGHUP)
    RawNbdClient(connect_to_gateway(cluster), create_volume().name).write(0, b"data")
    cluster.check_processes()


def test_node_that_is_issued_by_host_name_listens_on_both_families(new_cluster):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("needs IPv6")
    cluster = new_cluster
    cluster.configure()
    cluster.start_all()
    cluster.run("cluster", "issue", "node", "named=named.invalid", "--store", "store0.img",
                "--dir", cluster.directory)
    issued_host = cluster.read_config("named")["node"]["stores"][0]["listen"].rpartition(":")[0]
    cluster.stop("node0")
    with cluster.edit_config("node0") as config:
        store = config["node"]["stores"][0]
        port = int(store["listen"].rpartition(":")[2])
        store.update(advertise=store["listen"], listen=f"{issued_host}:{port}")
    cluster.start("node0")
    for host in ("127.0.0.1", "::1"):
        socket.create_connection((host, port)).close()


def forward_stream(source, destination, recorded_data):
    with contextlib.suppress(OSError):
        while data := source.recv(MIB):
            recorded_data.extend(data)
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def forward_connections(listener, port, recorded_data):
    with contextlib.suppress(OSError):
        while True:
            client, server = listener.accept()[0], socket.socket()
            if server.connect_ex(("127.0.0.1", port)) != 0:
                client.close()
                server.close()
                continue
            for streams in (client, server), (server, client):
                threading.Thread(target=forward_stream, args=(*streams, recorded_data),
                                 daemon=True).start()


@pytest.mark.parametrize("omits_key", [False, True], ids=["dev_default", "config_default"])
def test_same_host_store_connection_is_encrypted_by_default(new_cluster, omits_key):
    cluster = new_cluster
    cluster.run_dev("up", "--no-start", "--base-port", cluster.base_port, "--journal-size", "16M")
    for name in [*NODES, "gateway0"] if omits_key else []:
        with cluster.edit_config(name) as config:
            for section in config.values():
                section.pop("encrypt_local", None)
    recorded_data = bytearray()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        with cluster.edit_config("node0") as config:
            store = config["node"]["stores"][0]
            store["advertise"] = f"127.0.0.1:{listener.getsockname()[1]}"
        port = int(store["listen"].rpartition(":")[2])
        threading.Thread(target=forward_connections, args=(listener, port, recorded_data),
                         daemon=True).start()
        cluster.start_all()
        cluster.run("volume", "create", "disk", "--size", "16M")
        cluster.stop("node2")
        RawNbdClient(connect_to_gateway(cluster), "disk").write(0, b"g" * BLOCK_SIZE)
        assert len(recorded_data) > BLOCK_SIZE
        assert recorded_data.find(b"g" * 64) == -1


def test_dev_up_disables_local_encryption(new_cluster):
    new_cluster.configure(encrypt_local=False)
    for name in [*NODES, "gateway0"]:
        assert new_cluster.read_config(name)["cluster"].get("encrypt_local") is False
