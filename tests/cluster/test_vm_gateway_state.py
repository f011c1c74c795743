"""A VM returns to a gateway that has lost its process files, or cannot write them."""

import contextlib
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.attachments import LOST_STATE, on_nbd, on_vhost_user
from harness.cluster import BLOCK_SIZE
from harness.scripted_vm import get_start_error
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


def find_process_directory(cluster):
    (path,) = (cluster.directory / "gateway0").glob("processes-*")
    return path


@contextlib.contextmanager
def lose_process_files(cluster):
    """gateway0 is down during the block."""
    cluster.kill("gateway0")
    shutil.rmtree(find_process_directory(cluster))
    yield
    cluster.start("gateway0")


@pytest.mark.parametrize("is_damaged", [False, True], ids=["lost", "damaged"])
def test_holder_keeps_its_volume(cluster, hosts, is_damaged):
    vm = hosts.start_owner()
    if is_damaged:
        cluster.kill("gateway0")
        for path in find_process_directory(cluster).glob("*.json"):
            path.write_text("{")
        cluster.start("gateway0")
    else:
        with lose_process_files(cluster):
            pass
    hosts.assert_second_vm_is_refused("gateway0", f"VM process {vm.pid}")
    vm.write(0, "b")
    destination = hosts.migrate_vm(vm)
    destination.write(1, "c")
    assert destination.read(0) == "b"


def test_next_vm_starts_after_a_holder_has_exited_meanwhile(cluster, hosts):
    vm = hosts.start_owner()
    with lose_process_files(cluster):
        vm.kill()
    assert hosts.start_vm().read(0) == "a"


@pytest.mark.parametrize("is_read_only", [False, True])
def test_fenced_vm_stays_fenced(cluster, hosts, is_read_only):
    hosts.write_from_other_vm("a")
    vm = hosts.start_reader() if is_read_only else hosts.start_owner()
    with vm.suspend_process():
        with lose_process_files(cluster):
            hosts.run_volume("detach", "--force")
            hosts.write_from_other_vm("b", "gateway1")
        hosts.write_from_other_vm("c")  # The gateway creates a new directory.
        hosts.restart_gateway()
    request = vm.submit_read(0) if is_read_only else vm.submit_write(0, "x")
    hosts.assert_refused(vm, request, reason=LOST_STATE)
    assert hosts.read_block(0) == "c"


@on_nbd
@pytest.mark.parametrize("suffix", ["", "+1"])
def test_hot_plugged_read_only_disk_does_not_return_after_a_writer(cluster, hosts, suffix):
    hosts.write_from_other_vm("a")
    path, export_name = hosts.get_nbd_export(["--read-only"])
    vm = hosts.start_qemu([], starts_driver=False)
    assert vm.add_nbd_node("disk", path, export_name + suffix) is None
    with lose_process_files(cluster):
        assert hosts.is_plain_client_refused("--gateway", "gateway1")
        hosts.run_volume("detach", "--force")
        hosts.write_from_other_vm("b", "gateway1")
    with ThreadPoolExecutor() as executor:
        read = executor.submit(vm.run_qemu_io, "disk", "read 0 512")  # The monitor waits for it.
        try:
            assert LOST_STATE in hosts.wait_until_waiting(vm)
            assert not read.done()
        finally:
            os.kill(vm.pid, signal.SIGKILL)


def test_destination_succeeds_a_source_that_has_exited_meanwhile(cluster, hosts):
    source = hosts.start_owner()
    destination = hosts.migrate_vm(source, "gateway0")
    assert destination.read(0) == "a"
    with lose_process_files(cluster):
        source.kill()
    destination.write(1, "b")
    assert destination.read(0) == "a"


def test_gateway_that_cannot_save_a_process_file_refuses_the_vm(cluster, hosts):
    hosts.write_from_other_vm("a")
    path = find_process_directory(cluster)
    path.rename(path.with_name("moved"))
    path.touch()
    get_start_error(hosts.get_arguments())
    assert "cannot save the state" in cluster.read_log("gateway0")
    path.unlink()
    path.with_name("moved").rename(path)
    assert hosts.read_block(0) == "a"
    hosts.start_owner()


@pytest.mark.parametrize("gateway", ["gateway0", "gateway1"])
def test_vm_migrates_while_a_gateway_cannot_write_its_process_files(cluster, hosts, gateway):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination()
    destination.execute("query-status")  # It has opened its disk.
    (path,) = (cluster.directory / gateway).glob("processes-*")
    path.rename(path.with_name("moved"))
    path.touch()
    source.migrate_to(destination, uri)
    assert destination.read(0) == "a"
    destination.write(0, "b")


@on_vhost_user
@pytest.mark.parametrize("is_first_vm,is_first_start", [
    (False, False), (True, False), pytest.param(True, True, marks=pytest.mark.xfail(
        raises=AssertionError, strict=False, reason="journal/bugs/first_read_only_vm_refused.md"))])
def test_read_only_vm_starts_before_its_gateway(cluster, hosts, monkeypatch, is_first_vm,
                                                is_first_start):
    with connect(hosts.volume.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    if not is_first_vm:
        hosts.write_from_other_vm("a")
    arguments = hosts.get_arguments(options=["--read-only"])
    monkeypatch.setattr(hosts, "get_arguments", lambda *_: arguments)
    cluster.stop("gateway0")
    if is_first_start:
        shutil.rmtree(find_process_directory(cluster))

    def start_gateway():
        time.sleep(1)  # QEMU waits for the socket meanwhile.
        cluster.start("gateway0")

    with ThreadPoolExecutor(1) as executor:
        gateway_start = executor.submit(start_gateway)
        vm = hosts.start_vm()
        gateway_start.result()
    request = vm.submit_read(0)
    cluster.wait_until(lambda: request in vm.list_completions()
                       or LOST_STATE in (hosts.find_waiting_reason(vm) or ""), "the decision")
    assert vm.has_succeeded(request)
