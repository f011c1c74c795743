"""A VM whose disk waits for its gateway or for another VM can continue, and can be stopped."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import scripted_vm
from harness.cluster import BLOCK_SIZE
from harness.known_issues import parametrize_trigger
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)

# Replaces TIMEOUT_SECONDS where a hang is expected.
HANG_TIMEOUT_SECONDS = 10


@pytest.mark.parametrize("front_end", ["vhost-user"])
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
        next((cluster.directory / "gateway0").glob("vms-*.json")).unlink()

    def start_gateway():
        time.sleep(1)  # QEMU waits for the socket meanwhile.
        cluster.start("gateway0")

    with ThreadPoolExecutor(1) as executor:
        gateway_start = executor.submit(start_gateway)
        vm = hosts.start_vm()
        gateway_start.result()
    request = vm.submit_read(0)
    hosts.assert_request_completes(vm, request)


@pytest.mark.parametrize("front_end", ["vhost-user"])
@pytest.mark.parametrize("has_unfinished_read", [False, True])
def test_live_reader_exits_after_the_owner(hosts, has_unfinished_read):
    owner = hosts.start_owner()
    reader = hosts.start_vm(options=["--live"])
    assert reader.read(0) == "a"
    if has_unfinished_read:
        hosts.run_volume("set", "--iops", "1")  # Keeps the reads in flight.
        for block in range(5):
            reader.submit_read(block)
        reader.wait_for(reader.submit_flush())
    owner.kill()
    hosts.wait_until_free()
    hosts.cluster.wait_until(
        lambda: "a --live disk needs a VM" in hosts.cluster.read_log("gateway0"),
        "the reader has reconnected")
    reader.terminate_process()


@parametrize_trigger("has_waiting_write", "journal/bugs/waiting_request_blocks_qemu.md")
def test_destination_exits_before_its_paused_source(hosts, monkeypatch, has_waiting_write):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.execute("stop")
    source.migrate_to(destination, uri)
    destination.execute("cont")
    if has_waiting_write:
        assert hosts.wait_until_completed_or_waiting(destination, destination.submit_write(0, "b"))
        monkeypatch.setattr(scripted_vm, "TIMEOUT_SECONDS", HANG_TIMEOUT_SECONDS)
    destination.terminate_process()


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("is_owner_idle", [False, True])
def test_live_reader_continues_after_a_gateway_restart(hosts, is_owner_idle):
    owner = hosts.start_owner()
    reader = hosts.start_vm(options=["--live"])
    assert reader.read(0) == "a"
    hosts.restart_gateway()
    request = reader.submit_read(0)
    if not is_owner_idle:
        assert owner.read(0) == "a"
    assert reader.wait_for(request) == "a"
    owner.write(0, "b")
    assert reader.read(0) == "b"
    owner.kill()
    hosts.wait_until_free()


@pytest.mark.parametrize("front_end", ["nbd"])
def test_live_reader_does_not_readmit_a_detached_vm(hosts):
    owner = hosts.start_owner()
    hosts.restart_gateway()
    hosts.run_volume("detach", "--force")
    hosts.write_from_other_vm("b")
    assert hosts.read_block(0, "--live") == "b"
    owner.assert_blocked(owner.submit_write(0, "c"))
    assert hosts.read_block(0, "--live") == "b"


@pytest.mark.parametrize("front_end", ["nbd"])
@parametrize_trigger("is_vm_idle", "journal/bugs/live_reader_waits_for_idle_vm.md")
def test_live_disk_continues_beside_a_read_only_vm(hosts, is_vm_idle):
    hosts.write_from_other_vm("a")
    vm = hosts.start_vm(options=["--read-only"])
    reader = hosts.start_vm(options=["--live"])
    hosts.restart_gateway()
    request = reader.submit_read(0)
    if is_vm_idle:
        time.sleep(HANG_TIMEOUT_SECONDS)
        assert request in reader.list_completions()
    else:
        assert vm.read(0) == "a"
    assert reader.wait_for(request) == "a"


@pytest.mark.parametrize("front_end", ["nbd"])
@pytest.mark.parametrize("resumes_source", [False, True])
def test_live_reader_of_a_migrated_source_fences_nothing(hosts, resumes_source):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    request = destination.submit_write(0, "b")
    assert hosts.wait_until_completed_or_waiting(destination, request)
    hosts.restart_gateway()
    with connect(hosts.get_uri("--live", "--gateway", "gateway0")) as handle:
        assert handle.pread(1, 0) == b"a"
        if resumes_source:
            source.execute("cont")
            source.write(0, "c")
    source.kill()
    if resumes_source:
        hosts.wait_until_free()
        destination.assert_blocked(request)
    else:
        destination.wait_for(request)
