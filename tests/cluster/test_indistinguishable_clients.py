"""Expected failures: clients that send a gateway the same bytes as a client that it must serve."""

import pytest

from harness.attachments import on_nbd
from harness.cluster import BLOCK_SIZE
from harness.volume import connect
from test_named_attachments import create_attachment, run_attachment
from test_vm_unchecked_states import OutdatedAccessError, assert_request_is_refused, mark_open_bug

pytestmark = [pytest.mark.cluster_options(nbd_tcp=True), on_nbd]


def start_tcp_vm(hosts, export_name, is_read_only=False):
    host, port = hosts.get_uri("--tcp").split("/")[2].split(":")
    return hosts.start_qemu([
        "-drive", f"if=virtio,driver=nbd,server.type=inet,server.host={host},server.port={port},"
        f"export={export_name},reconnect-delay=600,read-only={'on' if is_read_only else 'off'}"])


@mark_open_bug("named_attachment_admits_second_vm")
def test_two_vms_on_tcp_do_not_both_write_through_one_attachment(hosts):
    export_name = create_attachment(hosts, "job")
    first = start_tcp_vm(hosts, export_name)
    first.write(0, "a")
    start_tcp_vm(hosts, export_name).write(0, "b")
    assert_request_is_refused(hosts, first, first.submit_write(0, "c"))


@mark_open_bug("recreated_attachment_revives_fenced_vm")
def test_fenced_vm_on_tcp_without_an_id_does_not_reach_a_later_attachment(hosts):
    vm = start_tcp_vm(hosts, create_attachment(hosts, "job"))
    vm.write(0, "a")
    with vm.suspend_process():
        run_attachment(hosts, "delete", "job")
        hosts.restart_gateway()
        create_attachment(hosts, "job")
    assert_request_is_refused(hosts, vm, vm.submit_write(0, "b"))


@mark_open_bug("snapshot_disk_changes_after_name_reuse")
def test_disk_without_an_id_does_not_change_to_a_later_snapshot(cluster, hosts):
    def create_snapshot(character):
        with connect(hosts.get_uri()) as handle:
            handle.pwrite(character * BLOCK_SIZE, 0)
        cluster.run("snapshot", "create", hosts.volume.name, "daily")

    create_snapshot(b"a")
    vm = start_tcp_vm(hosts, f"{hosts.volume.name}@snapshot:daily", is_read_only=True)
    assert vm.read(0) == "a"
    with vm.suspend_process():
        cluster.run("snapshot", "delete", hosts.volume.name, "daily", "--yes")
        hosts.restart_gateway()
        create_snapshot(b"b")
    if vm.read(0) == "b":
        raise OutdatedAccessError("the disk has the content of the later snapshot")


@mark_open_bug("hot_plug_into_migrated_vm_is_unprotected")
def test_disk_that_is_plugged_after_an_arrival_without_a_token_has_a_holder(hosts):
    vmstate_object = next(word for word in hosts.get_arguments() if word.startswith("dbus-vmstate"))
    hosts.write_from_other_vm("a")
    source = hosts.start_qemu([], starts_driver=False)
    path = hosts.save_vm(source)
    vm = hosts.start_qemu(["-object", vmstate_object, "-incoming", f"exec:cat {path}"],
                          starts_driver=False)
    vm.wait_for_migration("completed")
    assert vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None
    if not hosts.volume.get_info()["holders"]:
        raise OutdatedAccessError(f"process {vm.pid} has a disk that it does not hold")
