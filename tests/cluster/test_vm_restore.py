"""P7 for a saved guest: a restore needs no walbd command, and fails after another writer."""

import contextlib

import pytest

from harness.attachments import IN_USE, OUTDATED, on_either_host, on_nbd, on_qemu_10, on_vhost_user
from harness.cluster import BLOCK_SIZE, NODES
from harness.guest import Guest, build_initramfs, get_attach_arguments
from harness.processes import TIMEOUT_SECONDS, run_command, wait_until
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


@on_either_host
def test_saved_vm_is_restored(hosts, qemu_version, gateway):
    vm = hosts.start_owner()
    for previous_character, character in ["ab", "bc"]:
        vm = hosts.restore_vm(hosts.save_and_kill_vm(vm), gateway)
        assert vm.read(0) == previous_character
        vm.write(0, character)
    hosts.wait_for_attachment(gateway, vm)


@pytest.mark.sanitize
@pytest.mark.parametrize("guest_state", ["running", "paused", "after_device_reset"])
@pytest.mark.parametrize("writer", ["vm", "plain_client"])
def test_restore_after_another_writer_is_refused(hosts, guest_state, writer):
    vm = hosts.start_owner()
    if guest_state == "paused":
        vm.execute("stop")
    elif guest_state == "after_device_reset":
        vm.reset_device()
        vm.start_driver()
    path = hosts.save_and_kill_vm(vm)
    if writer == "vm":
        hosts.write_from_other_vm("b", "gateway1")
    else:
        with connect(hosts.get_uri()) as handle:
            handle.pwrite(b"b" * BLOCK_SIZE, 0)
    hosts.assert_restore_is_refused(path, reason="has been written by another client")
    assert hosts.read_block(0) == "b"


def test_clients_that_only_read_do_not_outdate_a_saved_state(hosts):
    path = hosts.save_and_kill_vm(hosts.start_owner())
    run_command("qemu-img", "info", hosts.get_uri())
    other_vm = hosts.start_vm()
    assert other_vm.read(0) == "a"
    other_vm.kill()
    hosts.wait_until_free()
    hosts.restore_vm(path).write(0, "b")


def test_state_is_outdated_once_its_guest_has_written(hosts, qemu_version):
    path = hosts.save_and_kill_vm(hosts.start_owner())
    first, second = hosts.restore_vm(path), hosts.restore_vm(path, "gateway1")
    second.write(0, "b")
    hosts.assert_fenced(first)
    hosts.assert_restore_is_refused(path)
    second.kill()
    hosts.wait_until_free()
    hosts.assert_restore_is_refused(path)
    assert hosts.read_block(0) == "b"


def test_live_dump_is_outdated_by_the_next_write(hosts):
    vm = hosts.start_owner()
    path = hosts.save_vm(vm)
    vm.execute("cont")
    vm.write(0, "b")
    hosts.assert_restore_is_refused(path, "gateway1")
    assert vm.read(0) == "b"


def test_state_that_was_saved_before_the_first_write_is_outdated_by_a_writer(hosts):
    vm = hosts.start_vm()
    assert vm.read(0) == "\0"
    path = hosts.save_and_kill_vm(vm)
    hosts.write_from_other_vm("b")
    hosts.assert_restore_is_refused(path)


def test_state_does_not_reach_a_new_volume_of_the_same_name(hosts):
    path = hosts.save_and_kill_vm(hosts.start_owner())
    hosts.run_volume("delete", "--yes")
    hosts.run_volume("create", "--size", "1M")
    hosts.assert_restore_is_refused(path, reason=hosts.volume.name)


def test_paused_restored_vm_excludes_other_clients(hosts):
    vm = hosts.start_owner()
    vm.execute("stop")
    restored_vm = hosts.restore_vm(hosts.save_and_kill_vm(vm))
    assert hosts.is_plain_client_refused()
    hosts.assert_second_vm_is_refused("gateway1", f"VM process {restored_vm.pid}")
    restored_vm.execute("cont")
    restored_vm.write(0, "b")


@on_either_host
def test_restore_beside_a_connected_plain_client_is_refused(hosts, gateway):
    path = hosts.save_and_kill_vm(hosts.start_owner())
    with connect(hosts.get_uri("--gateway", "gateway0")) as handle:
        hosts.assert_restore_is_refused(path, gateway, IN_USE)
        handle.pwrite(b"b" * BLOCK_SIZE, 0)


def test_restore_is_repeated_after_its_qemu_has_crashed(hosts):
    path = hosts.save_and_kill_vm(hosts.start_owner())
    hosts.start_destination()[0].kill()
    hosts.restore_vm(path, "gateway1").kill()
    vm = hosts.restore_vm(path, "gateway1")
    assert vm.read(0) == "a"
    vm.write(0, "b")


def test_vm_is_restored_while_a_node_is_down(cluster, hosts):
    path = hosts.save_and_kill_vm(hosts.start_owner())
    cluster.kill(*NODES)
    cluster.start(*NODES[:2])
    assert hosts.restore_vm(path).read(0) == "a"


@pytest.mark.parametrize("other_client", [None, "reader", "writer"])
def test_read_only_vm_is_restored_unless_another_client_has_written(hosts, other_client):
    hosts.write_from_other_vm("a")
    path = hosts.save_and_kill_vm(hosts.start_reader())
    if other_client == "writer":
        hosts.write_from_other_vm("b")
        hosts.assert_restore_is_refused(path, options=["--read-only"])
        return
    if other_client == "reader":
        hosts.start_reader()
    assert hosts.restore_vm(path, options=["--read-only"]).read(0) == "a"


@on_nbd
@pytest.mark.parametrize("has_other_writer", [False, True])
def test_restore_checks_a_disk_that_the_monitor_has_added(hosts, has_other_writer):
    arguments = hosts.get_arguments()
    for option in "-blockdev", "-device":
        del arguments[arguments.index(option):arguments.index(option) + 2]
    vm = hosts.start_qemu(arguments, starts_driver=False)
    assert vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None
    assert vm.run_qemu_io("disk", "write -q -P 97 0 4k") == ""
    path = hosts.save_and_kill_vm(vm)
    if has_other_writer:
        hosts.write_from_other_vm("b")

    restored_vm = hosts.start_qemu([*arguments, "-incoming", "defer"])
    assert restored_vm.add_nbd_node("disk", *hosts.get_nbd_export()) is None
    restored_vm.execute("migrate-incoming", uri=f"exec:cat {path}")
    if has_other_writer:
        assert OUTDATED in restored_vm.wait_for_exit()
    else:
        restored_vm.wait_for_migration("completed")
        assert restored_vm.run_qemu_io("disk", "write -q -P 99 0 4k") == ""


def test_outdated_guest_does_not_disturb_a_migration(hosts):
    path = hosts.save_and_kill_vm(hosts.start_owner())
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    hosts.assert_restore_is_refused(path, "gateway1")
    hosts.migrate_vm(source).write(0, "c")


@on_vhost_user
@on_qemu_10
def test_save_of_a_paused_vm_with_a_running_queue_is_refused(cluster, hosts, directory,
                                                             qemu_version):
    """QEMU 10 starts the queues of a paused VM that reconnects, and would save outdated indexes."""
    vm = hosts.start_owner()
    cluster.stop("gateway0")
    request = vm.submit_write(1, "b")
    vm.execute("stop")
    cluster.start("gateway0")
    vm.wait_for(request)
    vm.start_migration(f"exec:cat >{directory}/refused")
    vm.wait_for_migration("failed")

    vm.execute("cont")
    vm.execute("stop")
    restored_vm = hosts.restore_vm(hosts.save_and_kill_vm(vm))
    restored_vm.execute("cont")
    assert restored_vm.read(1) == "b"


@pytest.mark.parametrize("qemu_version", [10, pytest.param(7, marks=pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="no configuration interrupt"))], indirect=True)
def test_restored_guest_sees_growth(cluster, volume, directory, qemu_version):
    initramfs = build_initramfs(directory)
    arguments = get_attach_arguments(cluster, volume.name, "vhost-user")
    with contextlib.closing(Guest(directory, initramfs, arguments)) as guest:
        guest.wait_for_boot()
        guest.execute("stop")
        guest.execute("migrate-set-parameters", **{"max-bandwidth": 1 << 40})
        guest.execute("migrate", uri=f"exec:cat >{directory}/new; mv {directory}/new {directory}/s")
        cluster.wait_until((directory / "s").exists, "the guest is saved")
    cluster.run("volume", "resize", volume.name, "--size", 2 * volume.size)
    cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the volume is free")
    arguments += ["-incoming", f"exec:cat {directory}/s"]
    with contextlib.closing(Guest(directory, initramfs, arguments)) as guest:
        cluster.wait_until(lambda: guest.execute("query-status")["status"] == "paused",
                           "the guest is restored")
        guest.execute("cont")
        guest.run("dd if=/dev/zero of=/dev/vda count=1 oflag=direct")
        wait_until(lambda: int(guest.run("cat /sys/block/vda/size")) * 512 == 2 * volume.size,
                   "the guest has the new size",
                   timeout_seconds=4 if qemu_version == 7 else TIMEOUT_SECONDS)
