"""P7 after an unplug, which does not prove that the VM has no other disk of the volume."""

import re
import time

import nbd
import pytest

from harness.scripted_vm import BLOCKED_SECONDS

pytestmark = pytest.mark.cluster_options(gateways=2)

on_nbd = pytest.mark.parametrize("front_end", ["nbd"])


def add_and_delete_second_disk(hosts, vm, options=()):
    """The gateway takes it for a reconnect and an unplug of the first, disconnected disk."""
    assert vm.add_nbd_node("second", *hosts.get_nbd_export(options)) is None
    vm.execute("human-monitor-command", **{"command-line": 'qemu-io second "read 0 512"'})
    vm.delete_node("second")
    hosts.wait_until_free()


def find_new_export_name(refusal):
    return re.search(r"use the export name '(.+)'", refusal)[1]


@on_nbd
@pytest.mark.parametrize("cause", ["gateway_crash", "gateway_stop", "lost_list"])
def test_disconnected_disk_does_not_return_after_another_writer(cluster, hosts, qemu_version,
                                                                cause):
    vm = hosts.start_owner()
    cluster.stop("gateway0") if cause == "gateway_stop" else cluster.kill("gateway0")
    if cause == "lost_list":
        next((cluster.directory / "gateway0").glob("vms-*.json")).unlink()
    cluster.start("gateway0")
    add_and_delete_second_disk(hosts, vm)
    hosts.write_from_other_vm("b", "gateway1")
    hosts.restart_gateway()
    vm.assert_blocked(vm.submit_read(0), vm.submit_write(0, "x"))
    assert "may have been written since" in hosts.wait_until_waiting(vm)
    assert hosts.read_block(0) == "b"


@on_nbd
@pytest.mark.parametrize("suffix", ["", "+1"])
def test_disk_that_the_list_lacks_does_not_return_after_another_writer(cluster, hosts, suffix):
    path, export_name = hosts.get_nbd_export()
    hosts.write_from_other_vm("a")
    (list_path,) = (cluster.directory / "gateway0").glob("vms-*.json")
    cluster.stop("gateway0")
    list_path.with_suffix(".json.new").mkdir()
    cluster.start("gateway0")
    vm = hosts.start_owner()
    assert vm.add_nbd_node("second", path, export_name + "+2") is not None
    cluster.kill("gateway0")
    list_path.with_suffix(".json.new").rmdir()
    cluster.start("gateway0")
    assert vm.add_nbd_node("second", path, export_name + suffix) is None
    vm.delete_node("second")
    hosts.write_from_other_vm("b", "gateway1")
    request = vm.submit_write(0, "x")
    vm.assert_blocked(request)
    assert vm.add_nbd_node("third", path, export_name + "+3") is None
    vm.assert_blocked(request)
    assert hosts.read_block(0, "--live") == "b"


@on_nbd
def test_dropped_connection_does_not_return_after_another_writer(hosts):
    """QEMU never reconnects a disk that it has closed, so the test's process is the VM."""
    def connect_as_vm():
        handle = nbd.NBD()
        handle.set_export_name(export_name)
        handle.connect_unix(path)
        return handle

    path, export_name = hosts.get_nbd_export()
    connect_as_vm().pwrite(b"a", 0)  # The handle closes without NBD_CMD_DISC.
    connect_as_vm().shutdown()
    hosts.write_from_other_vm("b", "gateway1")
    with pytest.raises(nbd.Error, match="policy"):
        connect_as_vm()


@on_nbd
def test_disconnected_disk_does_not_use_a_handover_or_a_takeover(hosts):
    vm = hosts.start_owner()
    hosts.restart_gateway()
    add_and_delete_second_disk(hosts, vm)
    hosts.start_owner("gateway1")
    hosts.run_volume("handover", "start", "--to", "gateway0")
    request = vm.submit_write(0, "x")
    vm.assert_blocked(request)
    hosts.run_volume("takeover", "--to", "gateway0", "--yes")
    vm.assert_blocked(request)
    assert hosts.start_vm().read(0) == "a"


@on_nbd
def test_disconnected_read_only_disk_does_not_return_after_a_writer(hosts):
    hosts.write_from_other_vm("a")
    vm = hosts.start_vm(options=["--read-only"])
    assert vm.read(0) == "a"
    hosts.restart_gateway()
    add_and_delete_second_disk(hosts, vm, ["--read-only"])
    hosts.write_from_other_vm("b", "gateway1")
    vm.assert_blocked(vm.submit_read(0))
    assert "has had a writer" in hosts.wait_until_waiting(vm)


@on_nbd
def test_disconnected_disk_returns_if_the_volume_had_only_readers(hosts):
    vm = hosts.start_owner()
    hosts.restart_gateway()
    add_and_delete_second_disk(hosts, vm)
    assert hosts.read_block(0, "--read-only") == "a"
    vm.write(0, "b")
    hosts.wait_for_attachment("gateway0", vm)


@on_nbd
@pytest.mark.parametrize("has_id", [True, False], ids=["id", "name_only"])
def test_new_export_name_admits_a_new_disk_but_not_the_disconnected_one(hosts, has_id):
    hosts.has_id = has_id
    path, export_name = hosts.get_nbd_export()
    vm = hosts.start_owner()
    hosts.restart_gateway()
    add_and_delete_second_disk(hosts, vm)
    hosts.write_from_other_vm("b", "gateway1")
    request = vm.submit_write(0, "x")
    assert vm.add_nbd_node("third", path, export_name) is not None
    new_export_name = find_new_export_name(hosts.wait_until_waiting(vm))
    for _ in range(2):
        assert vm.add_nbd_node("third", path, new_export_name) is None
        hosts.wait_for_attachment("gateway0", vm)
        vm.assert_blocked(request)
        vm.delete_node("third")
        hosts.wait_until_free()
        assert hosts.read_block(0) == "b"


@on_nbd
def test_disk_that_was_never_disconnected_is_plugged_again_after_another_writer(hosts):
    vm = hosts.start_owner()
    vm.unplug()
    hosts.write_from_other_vm("b", "gateway1")
    assert vm.add_nbd_node("second", *hosts.get_nbd_export()) is None
    hosts.wait_for_attachment("gateway0", vm)


@on_nbd
def test_new_volume_of_the_same_name_is_plugged_after_an_unplug(hosts):
    vm = hosts.start_owner()
    hosts.restart_gateway()
    assert vm.read(0) == "a"
    vm.unplug()
    hosts.wait_until_free()
    hosts.run_volume("delete", "--yes")
    hosts.run_volume("create", "--size", "1M")
    assert vm.add_nbd_node("second", *hosts.get_nbd_export()) is None
    hosts.wait_for_attachment("gateway0", vm)


@pytest.mark.parametrize("front_end", ["vhost-user"])
def test_vhost_user_device_is_plugged_again_after_another_writer(hosts, qemu_version):
    device_id = f"walbd-{hosts.volume.name}"
    vm = hosts.start_owner()
    hosts.restart_gateway()
    assert vm.read(0) == "a"
    vm.unplug()
    hosts.write_from_other_vm("b", "gateway1")
    vm.execute("device_add", driver="vhost-user-blk-pci", id=device_id, chardev=device_id)
    vm.start_driver()
    assert vm.read(0) == "b"


@pytest.mark.parametrize("front_end", ["vhost-user"])
@pytest.mark.parametrize("has_other_writer", [False, True])
def test_presumed_unplug_lets_a_paused_vm_return_only_if_nothing_wrote(hosts, has_other_writer):
    with hosts.start_disconnected_owner() as vm:
        if has_other_writer:
            hosts.start_owner("gateway1")
            hosts.run_volume("takeover", "--to", "gateway0", "--yes")
    time.sleep(BLOCKED_SECONDS)  # QEMU 7.2 must reconnect before the guest resumes.
    vm.execute("cont")
    request = vm.submit_write(0, "x")
    vm.assert_blocked(request) if has_other_writer else vm.wait_for(request)
