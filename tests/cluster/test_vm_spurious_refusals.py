"""A VM is refused although no other client has written its volume."""

import pytest

from harness.known_issues import parametrize_trigger
from harness.processes import run_command
from test_read_only_vm_lifecycle import assert_read_completes

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["nbd"])]


@parametrize_trigger("uses_writable_name", "a client counts as a writer before its first write")
def test_read_only_vm_reconnects_after_qemu_img_info(cluster, hosts, uses_writable_name):
    hosts.write_from_other_vm("a")
    vm = hosts.start_vm(options=["--read-only"])
    assert vm.read(0) == "a"
    hosts.restart_gateway()
    uri = hosts.get_uri() if uses_writable_name else hosts.get_uri("--read-only")
    run_command("qemu-img", "info", uri)
    hosts.wait_until_free()
    assert_read_completes(cluster, hosts, vm)


@pytest.mark.parametrize("is_migrated", [False, True])
def test_disk_is_plugged_again_if_nothing_else_wrote(hosts, is_migrated):
    vm = source = hosts.start_owner("gateway1" if is_migrated else "gateway0")
    if is_migrated:
        hosts.run_volume("handover", "start", "--to", "gateway0")
        vm, uri = hosts.start_destination("gateway0")
    hosts.restart_gateway()
    if is_migrated:
        source.migrate_to(vm, uri)
        assert vm.read(0) == "a"
        source.kill()
    vm.write(0, "b")
    hosts.run_volume("handover", "end")
    vm.unplug()
    hosts.wait_until_free()
    assert vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None
