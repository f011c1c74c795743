"""Restored guests whose state may be older than their volume."""

import contextlib
import time

import pytest

from harness.scripted_vm import ScriptedVm

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]

DEFERRED_SETUP_SECONDS = 60


class OutdatedGuestError(Exception):
    """A guest has opened a volume that another client wrote after the guest's state was saved."""


@pytest.fixture
def start_deferred_vm(directory):
    with contextlib.ExitStack() as stack:
        def start_vm(*arguments):
            vm = ScriptedVm(directory, ["-incoming", "defer", *arguments])
            stack.callback(vm.kill)
            return vm

        yield start_vm


@pytest.mark.parametrize("delay_seconds", [0, pytest.param(
    DEFERRED_SETUP_SECONDS,
    marks=pytest.mark.xfail(strict=True, raises=OutdatedGuestError,
                            reason="it looks like a hot plug"))])
def test_restored_vm_that_adds_its_disk_by_the_monitor_is_refused(hosts, start_deferred_vm,
                                                                  delay_seconds):
    hosts.start_owner().kill()
    hosts.write_from_other_vm("b")
    path, export_name = hosts.get_nbd_export()
    restored_vm = start_deferred_vm()
    time.sleep(delay_seconds)
    for suffix in "", "+1":
        error = restored_vm.add_nbd_node("disk", path, export_name + suffix)
        if error is None:
            raise OutdatedGuestError
        assert "Denied by server" in error


def test_deferred_vm_adds_its_disk_under_a_handover_and_again_without(hosts, start_deferred_vm):
    hosts.start_owner().kill()
    hosts.wait_until_free()
    hosts.run_volume("handover", "start", "--to", "gateway0")
    vm = start_deferred_vm()
    assert vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None
    hosts.run_volume("handover", "end")
    hosts.wait_for_attachment("gateway0", vm)
    vm.delete_node("disk")
    hosts.wait_until_free()
    assert vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None


def test_libvirt_vm_hot_plugs_a_disk_right_after_its_start(hosts, start_deferred_vm):
    vm = start_deferred_vm("-chardev", "null,id=charmonitor",
                           "-mon", "chardev=charmonitor,id=monitor,mode=control")
    assert vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None


@pytest.mark.parametrize("exits_first", [False, True])
def test_handover_of_a_saved_vm_admits_no_plain_writer(hosts, directory, exits_first):
    saved_vm = hosts.start_owner()
    saved_vm.start_migration(f"exec:cat >{directory}/state")
    saved_vm.wait_for_migration("completed")
    if exits_first:
        saved_vm.kill()
        hosts.wait_until_free()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    saved_vm.kill()
    hosts.wait_until_free()
    assert hosts.read_block(0, "--gateway", "gateway0", "--read-only") == "a"
    assert hosts.is_plain_client_refused("--gateway", "gateway0")
    restored_vm = hosts.start_vm("gateway1", arguments=["-incoming", f"exec:cat {directory}/state"])
    restored_vm.wait_for_migration("completed")
    assert restored_vm.read(0) == "a"
