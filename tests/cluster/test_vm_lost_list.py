"""A VM returns to a gateway that has lost its list of VMs, or that cannot tell VMs apart."""

import concurrent.futures
import contextlib
import os
import signal
import socket
import threading
import time

import pytest

from harness.scripted_vm import BLOCKED_SECONDS, ScriptedVm

pytestmark = pytest.mark.cluster_options(gateways=2)

on_nbd = pytest.mark.parametrize("front_end", ["nbd"])


@contextlib.contextmanager
def lose_list(cluster):
    """gateway0 is down during the block."""
    cluster.stop("gateway0")
    (path,) = (cluster.directory / "gateway0").glob("vms-*.json")
    path.unlink()
    yield
    cluster.start("gateway0")


def start_diskless_vm(directory):
    return ScriptedVm(directory, ["-incoming", f"unix:{directory}/migration"])


def evict_fenced_vms(hosts):
    for _ in range(32):
        vm = hosts.start_vm("gateway1")
        vm.write(0, "b")
        hosts.run_volume("detach", "--force")
        vm.kill()


@on_nbd
@pytest.mark.parametrize("loses_list", [False, True])
def test_fenced_vm_does_not_return_after_32_later_ones(cluster, hosts, loses_list):
    vm = hosts.start_owner()
    hosts.run_volume("detach", "--force")
    with lose_list(cluster) if loses_list else contextlib.nullcontext():
        evict_fenced_vms(hosts)
    vm.assert_blocked(vm.submit_write(0, "x"))
    assert "stop the VM" in hosts.wait_until_waiting(vm)
    assert hosts.read_block(0) == "b"


def test_read_only_vm_does_not_return_after_a_writer(cluster, hosts):
    hosts.write_from_other_vm("a")
    vm = hosts.start_vm(options=["--read-only"])
    assert vm.read(0) == "a"
    with vm.suspend_process():
        with lose_list(cluster):
            hosts.write_from_other_vm("b", "gateway1")
        hosts.write_from_other_vm("c")  # The gateway saves a new list.
        hosts.restart_gateway()
    request = vm.submit_read(0)
    cluster.wait_until(lambda: request in vm.list_completions()
                       or "has had a writer since" in cluster.read_log("gateway0"),
                       "the read completes or is refused")
    vm.assert_blocked(request)


@on_nbd
def test_refused_vm_adds_the_volume_as_a_new_disk(cluster, hosts):
    vm = hosts.start_owner()
    vm.unplug()
    with lose_list(cluster):
        hosts.write_from_other_vm("b", "gateway1")
    path, export_name = hosts.get_nbd_export()
    assert "Denied" in vm.add_nbd_node("refused", path, export_name)
    assert f"'{export_name}+1'" in hosts.wait_until_waiting(vm)
    assert vm.add_nbd_node("accepted", path, export_name + "+1") is None


@on_nbd
def test_hot_plugged_read_only_disk_does_not_return_after_a_writer(cluster, hosts, directory):
    hosts.write_from_other_vm("a")
    path, export_name = hosts.get_nbd_export(["--read-only"])
    vm = start_diskless_vm(directory)
    try:
        assert vm.add_nbd_node("disk", path, export_name) is None
        with lose_list(cluster):
            hosts.write_from_other_vm("b", "gateway1")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            # The monitor waits for the read.
            executor.submit(vm.execute, "human-monitor-command",
                            **{"command-line": 'qemu-io disk "read 0 512"'})
            try:
                cluster.wait_until(lambda: "has had a writer since" in cluster.read_log("gateway0"),
                                   "the reconnect is refused")
            finally:
                os.kill(vm.pid, signal.SIGKILL)
    finally:
        vm.kill()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a new disk")
@on_nbd
def test_numbered_read_only_disk_does_not_return_after_a_writer(cluster, hosts, directory):
    hosts.write_from_other_vm("a")
    path, export_name = hosts.get_nbd_export(["--read-only"])
    vm = start_diskless_vm(directory)
    try:
        refusal = vm.add_nbd_node("disk", path, export_name + "+1")
        with lose_list(cluster):
            hosts.write_from_other_vm("b", "gateway1")
        vm.execute("human-monitor-command", **{"command-line": 'qemu-io disk "aio_read 0 512"'})
        time.sleep(BLOCKED_SECONDS)
        log = cluster.read_log("gateway0")
    finally:
        vm.kill()
    if refusal:
        pytest.fail(refusal)
    assert "has had a writer since" in log


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)


@contextlib.contextmanager
def run_proxy(listen_path, gateway_path):
    """Forwards each connection to the gateway's socket, from the test's process."""
    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client = stack.enter_context(listener.accept()[0])
                gateway = stack.enter_context(socket.socket(socket.AF_UNIX))
                gateway.connect(gateway_path)
                for pair in (client, gateway), (gateway, client):
                    threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(listen_path, family=socket.AF_UNIX))
        threading.Thread(target=accept_connections, daemon=True).start()
        yield
        listener.shutdown(socket.SHUT_RDWR)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both look like one process")
@on_nbd
def test_second_vm_behind_a_proxy_is_refused(hosts, directory):
    path, export_name = hosts.get_nbd_export()
    proxy_path = str(directory / "proxy")
    arguments = [argument.replace(path, proxy_path) for argument in hosts.get_arguments()]
    with run_proxy(proxy_path, path), contextlib.ExitStack() as stack:
        first_vm = ScriptedVm(directory, arguments)
        stack.callback(first_vm.kill)
        first_vm.write(0, "a")
        second_vm = start_diskless_vm(directory)
        stack.callback(second_vm.kill)
        refusal = second_vm.add_nbd_node("disk", proxy_path, export_name)
    assert refusal
