"""Read-only and `--live` disks across a restore, a migration and a restart of the owner."""

import time

import pytest

from harness.scripted_vm import BLOCKED_SECONDS, get_start_error

pytestmark = pytest.mark.cluster_options(gateways=2)


def save_read_only_vm(cluster, hosts, directory):
    vm = hosts.start_vm(options=["--read-only"])
    assert vm.read(0) == "a"
    state_path = directory / "state"
    vm.start_migration(f"exec:cat >{state_path}.new; mv {state_path}.new {state_path}")
    cluster.wait_until(state_path.exists, "the guest is saved")
    vm.kill()
    return ["-incoming", f"exec:cat {state_path}"]


def assert_restore_is_refused(hosts, incoming):
    if hosts.front_end == "nbd":
        arguments = hosts.get_arguments(options=["--read-only"])
        assert "only by a handover" in get_start_error([*arguments, *incoming])
        return
    vm = hosts.start_vm(options=["--read-only"], arguments=incoming)
    vm.wait_for_migration("completed")
    vm.assert_blocked(vm.submit_read(0))


@pytest.mark.parametrize("has_writer", [False, True])
def test_restored_read_only_vm_does_not_read_after_a_writer(cluster, hosts, directory, has_writer):
    hosts.write_from_other_vm("a")
    incoming = save_read_only_vm(cluster, hosts, directory)
    if has_writer:
        hosts.write_from_other_vm("b")
    assert_restore_is_refused(hosts, incoming)


@pytest.mark.parametrize("other_client", [None, "reader", "writer"])
def test_read_only_vm_is_restored_under_an_unused_handover(cluster, hosts, directory, other_client):
    hosts.write_from_other_vm("a")
    incoming = save_read_only_vm(cluster, hosts, directory)
    hosts.wait_until_free()
    if other_client == "reader":
        assert hosts.start_vm(options=["--read-only"]).read(0) == "a"
    hosts.run_volume("handover", "start", "--to", "gateway0")
    if other_client == "writer":
        hosts.write_from_other_vm("b")
        assert_restore_is_refused(hosts, incoming)
        return
    vm = hosts.start_vm(options=["--read-only"], arguments=incoming)
    vm.wait_for_migration("completed")
    assert vm.read(0) == "a"
    hosts.run_volume("handover", "end")
    assert vm.read(0) == "a"


@pytest.mark.parametrize("has_second_vm,restarts_gateway", [
    (False, False), (True, False),
    pytest.param(True, True, marks=pytest.mark.xfail(
        raises=AssertionError, strict=False,
        reason="the source's gateway keeps the volume for its other reader"))])
def test_migrated_read_only_vm_keeps_its_disk(cluster, hosts, has_second_vm, restarts_gateway):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    source = hosts.start_vm()
    assert source.read(0) == "a"
    if has_second_vm:
        second_vm = hosts.start_vm()
        assert second_vm.read(0) == "a"
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    source.kill()
    assert destination.read(0) == "a"
    if not has_second_vm:
        cluster.wait_until(lambda: hosts.volume.get_info()["owner"] != "gateway0",
                           "gateway0 has released the volume")

    hosts.run_volume("handover", "end")
    if has_second_vm:
        time.sleep(BLOCKED_SECONDS)  # gateway1 notices the end of the handover.
        if restarts_gateway:
            hosts.restart_gateway("gateway1")
        for vm in second_vm, destination:
            assert_read_completes(cluster, hosts, vm)
        second_vm.kill()
    cluster.wait_until(lambda: hosts.volume.get_info()["owner"] == "gateway1",
                       "gateway1 owns the volume")
    assert_read_completes(cluster, hosts, destination)


@pytest.mark.parametrize("has_live_vm", [False, True])
@pytest.mark.parametrize("front_end", ["vhost-user"])
def test_owner_restarts_beside_a_live_vm(cluster, hosts, has_live_vm):
    owner = hosts.start_owner()
    if has_live_vm:
        live_vm = hosts.start_vm(options=["--live"])
        assert live_vm.read(0) == "a"
    owner.kill()
    cluster.wait_until(lambda: hosts.volume.get_info()["attachment"] is None,
                       "the attachment has ended")
    time.sleep(BLOCKED_SECONDS)  # QEMU reconnects the `--live` disk.
    assert_read_completes(cluster, hosts, hosts.start_vm())
    if has_live_vm:
        assert live_vm.read(0) == "a"


def assert_read_completes(cluster, hosts, vm):
    request = vm.submit_read(0)
    hosts.assert_request_completes(vm, request)
    assert vm.wait_for(request) == "a"
