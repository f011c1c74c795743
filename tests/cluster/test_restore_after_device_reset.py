"""P7: a vhost-user guest whose used index is 0 is restored without a handover."""

import time

import pytest

from harness.known_issues import parametrize_trigger
from harness.scripted_vm import BLOCKED_SECONDS
from test_unverified_guests import OutdatedGuestError
from test_vm_handover import restore_vm, save_vm


@pytest.mark.parametrize("front_end", ["vhost-user"])
@parametrize_trigger("resets_device", "a used index of 0 looks like a boot", OutdatedGuestError)
def test_restored_guest_is_refused_after_another_writer(cluster, hosts, directory, resets_device):
    saved_vm = hosts.start_owner()
    if resets_device:
        saved_vm.reset_device()
        saved_vm.start_driver()
    save_vm(hosts, saved_vm, directory)
    hosts.write_from_other_vm("b")
    restored_vm = restore_vm(hosts, directory)
    write = restored_vm.submit_write(0, "x")
    cluster.wait_until(
        lambda: write in restored_vm.list_completions()
        or any("handover start" in entry["reason"]
               for entry in hosts.volume.get_info()["waiting_vms"]),
        "the write completes or the guest is refused")
    time.sleep(BLOCKED_SECONDS)  # A guest is also listed briefly before an attach that succeeds.
    if write in restored_vm.list_completions():
        assert restored_vm.read(0) == "x"
        raise OutdatedGuestError("the restored guest overwrote block 0 of a later VM")
