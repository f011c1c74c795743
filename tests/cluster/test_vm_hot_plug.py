"""Disks that are added to and removed from a running VM."""

import re
import time

import nbd
import pytest

from harness.attachments import on_nbd, on_vhost_user
from harness.cluster import NODES
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


def add_and_delete_second_disk(hosts, vm, options=()):
    """The gateway takes it for a reconnect and an unplug of the first, disconnected disk."""
    assert vm.add_nbd_node("second", *hosts.get_nbd_export(options)) is None
    vm.run_qemu_io("second", "read 0 512")
    vm.delete_node("second")
    hosts.wait_until_free()


def test_unplugging_the_disk_ends_the_attachment(hosts, qemu_version):
    vm = hosts.start_owner()
    vm.unplug()
    hosts.wait_until_free()
    assert hosts.start_vm("gateway1").read(0) == "a"
    assert vm.execute("query-status")["running"]


@on_vhost_user
@pytest.mark.parametrize("qemu_version", [10, pytest.param(7, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="QEMU reconnects without a back-end channel"))],
    indirect=True)
def test_unplug_ends_the_attachment_if_no_queue_has_run_since_a_restart(hosts, qemu_version):
    vm = hosts.start_owner()
    vm.reset_device()
    hosts.restart_gateway()
    hosts.wait_for_attachment("gateway0", vm)
    vm.unplug()
    if qemu_version == 7:  # Shorter than the timeout of wait_until_free.
        time.sleep(8)
        assert hosts.volume.get_info()["holders"] == []
    hosts.wait_until_free()


def test_restarted_gateway_completes_a_pending_unplug(cluster, hosts):
    vm = hosts.start_owner()
    cluster.kill(*NODES[:2])
    vm.unplug()
    cluster.wait_until(lambda: "cannot end the attachment" in cluster.read_log("gateway0"),
                       "the release has started")
    cluster.stop("gateway0")
    cluster.start(*NODES[:2], "gateway0")
    hosts.write_from_other_vm("b", "gateway1")


@on_nbd
@pytest.mark.parametrize("attempt_count", [1, 2])
def test_repeated_plug_of_a_detached_volume_is_refused(hosts, qemu_version, attempt_count):
    vm = hosts.start_owner()
    hosts.run_volume("detach", "--force")
    # A disk that is unplugged before the gateway has closed it may return as a new one.
    hosts.cluster.wait_until(lambda: "ending the session" in hosts.cluster.read_log("gateway0"),
                             "the gateway has closed the disk")
    vm.unplug()
    errors = [vm.add_nbd_node(f"disk{index}", *hosts.get_nbd_export())
              for index in range(attempt_count)]
    assert None not in errors


@on_nbd
@pytest.mark.parametrize("cause", ["gateway_crash", "gateway_stop"])
def test_disconnected_disk_does_not_return_after_another_writer(cluster, hosts, qemu_version,
                                                                cause):
    vm = hosts.start_owner()
    cluster.stop("gateway0") if cause == "gateway_stop" else cluster.kill("gateway0")
    cluster.start("gateway0")
    add_and_delete_second_disk(hosts, vm)
    hosts.write_from_other_vm("b", "gateway1")
    hosts.restart_gateway()
    hosts.assert_refused(vm, vm.submit_read(0), vm.submit_write(0, "x"))
    assert hosts.read_block(0) == "b"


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
    hosts.assert_refused(vm, request)
    hosts.run_volume("takeover", "--to", "gateway0", "--yes")
    hosts.assert_refused(vm, request)
    assert hosts.start_vm().read(0) == "a"


@on_nbd
def test_disconnected_read_only_disk_does_not_return_after_a_writer(hosts):
    hosts.write_from_other_vm("a")
    vm = hosts.start_vm(options=["--read-only"])
    assert vm.read(0) == "a"
    hosts.restart_gateway()
    add_and_delete_second_disk(hosts, vm, ["--read-only"])
    hosts.write_from_other_vm("b", "gateway1")
    hosts.assert_refused(vm, vm.submit_read(0))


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
    assert vm.add_nbd_node("third", path, export_name) is not None
    new_export_name = re.search("the export name '(.+)'", hosts.cluster.read_log("gateway0"))[1]
    request = vm.submit_write(0, "x")
    hosts.assert_refused(vm, request)
    for _ in range(2):
        assert vm.add_nbd_node("third", path, new_export_name) is None
        hosts.wait_for_attachment("gateway0", vm)
        assert vm.run_qemu_io("third", f"read -q -P {ord('b')} 0 4k") == ""
        vm.delete_node("third")
        hosts.wait_until_free()
        assert hosts.read_block(0) == "b" and not vm.has_succeeded(request)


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


@on_nbd
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/paused_vm_loses_volume.md")
def test_removal_of_a_second_node_keeps_the_attachment(cluster, hosts):
    vm = hosts.start_owner()
    hosts.restart_gateway()
    add_and_delete_second_disk(hosts, vm)
    assert hosts.volume.get_info()["holders"]


@on_nbd
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/paused_vm_loses_volume.md")
def test_attachment_ends_only_with_the_last_of_two_disks_of_one_volume(hosts):
    vm = hosts.start_owner()
    assert vm.add_nbd_node("second", *hosts.get_nbd_export()) is None
    hosts.restart_gateway()  # QEMU reconnects a node only for a request.
    vm.run_qemu_io("second", "read 0 512")
    hosts.wait_for_attachment("gateway0", vm)
    vm.delete_node("second")
    hosts.assert_second_vm_is_refused("gateway1", f"VM process {vm.pid}")
    vm.write(0, "b")


def plug_vhost_user_disk(hosts, vm):
    name = f"walbd-{hosts.volume.name}"
    vm.execute("device_add", driver="vhost-user-blk-pci", id=name, chardev=name)
    vm.start_driver()


@pytest.mark.parametrize("is_migrated", [False, True])
def test_disk_is_plugged_again_after_another_writer(hosts, qemu_version, is_migrated):
    vm = hosts.start_owner("gateway1" if is_migrated else "gateway0")
    if is_migrated:
        source, vm = vm, hosts.migrate_vm(vm, "gateway0")
        source.kill()
        vm.start_driver()  # QEMU learns the disk's slot.
    vm.unplug()
    hosts.write_from_other_vm("b", "gateway1")
    if hosts.front_end == "nbd":
        with connect(hosts.get_uri("--read-only")):  # A backup.
            assert vm.add_nbd_node("refused", *hosts.get_nbd_export())
        assert vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None
        assert vm.run_qemu_io("disk", f"write -q -P {ord('c')} 4k 4k") == ""
    else:
        plug_vhost_user_disk(hosts, vm)
        assert vm.read(0) == "b"
        vm.write(1, "c")
    assert hosts.read_block(1, "--live") == "c"


def test_interrupted_disk_is_plugged_again_if_nothing_else_wrote(hosts):
    vm = hosts.start_owner()
    hosts.restart_gateway()
    vm.write(0, "b")
    vm.unplug()
    hosts.wait_until_free()
    if hosts.front_end == "nbd":
        assert vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None
    else:
        plug_vhost_user_disk(hosts, vm)
        assert vm.read(0) == "b"
    hosts.wait_for_attachment("gateway0", vm)


@pytest.mark.parametrize("front_end,options", [("vhost-user", []), ("nbd", ["--read-only"])],
                         ids=["vhost-user", "read_only"])
@pytest.mark.parametrize("is_migrated", [False, True])
def test_unplugged_volume_returns_as_a_writable_nbd_disk(hosts, options, is_migrated):
    vm = hosts.start_vm("gateway1" if is_migrated else "gateway0", options)
    vm.read(0)
    if is_migrated:
        source, vm = vm, hosts.migrate_vm(vm, "gateway0", options=options)
        vm.read(0)
        source.kill()
        vm.read(0)
    vm.unplug()
    hosts.wait_until_free()
    hosts.front_end = "nbd"
    path, export_name = hosts.get_nbd_export()
    errors = [vm.add_nbd_node(f"disk{index}", path, export_name + suffix)
              for index, suffix in enumerate(["", "+1"])]
    assert None in errors
