"""Guests whose state is older than their volume, and which the gateway cannot recognize as such."""

import contextlib

import pytest

from harness.cluster import BLOCK_SIZE
from harness.scripted_vm import ScriptedVm
from harness.volume import connect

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


@pytest.mark.xfail(strict=True, raises=OutdatedGuestError, reason="a handover names no process")
def test_restored_vm_is_refused_after_a_write_under_its_handover(hosts, directory):
    saved_vm = hosts.start_owner()
    saved_vm.start_migration(f"exec:cat >{directory}/state")
    saved_vm.wait_for_migration("completed")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    saved_vm.kill()
    hosts.wait_until_free()
    with connect(hosts.get_uri("--gateway", "gateway0")) as handle:
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    restored_vm = hosts.start_vm("gateway1", arguments=["-incoming", f"exec:cat {directory}/state"])
    restored_vm.wait_for_migration("completed")
    if restored_vm.read(0) == "b":
        raise OutdatedGuestError
