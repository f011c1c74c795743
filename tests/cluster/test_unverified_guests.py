"""Guests whose state is older than their volume, and which the gateway cannot recognize as such."""

import contextlib

import pytest

from harness.scripted_vm import ScriptedVm

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


class OutdatedGuestError(Exception):
    """A guest has opened a volume that another client wrote after the guest's state was saved."""


@pytest.mark.xfail(strict=True, raises=OutdatedGuestError, reason="it looks like a hot plug")
def test_restored_vm_that_adds_its_disk_by_the_monitor_is_refused(hosts, directory):
    hosts.start_owner().kill()
    hosts.write_from_other_vm("b")
    with contextlib.ExitStack() as stack:
        restored_vm = ScriptedVm(directory, ["-incoming", "defer"])
        stack.callback(restored_vm.kill)
        if restored_vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None:
            raise OutdatedGuestError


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
