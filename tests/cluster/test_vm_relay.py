"""The dbus-vmstate object and the relay that carry a guest's version."""

import pytest

from harness.attachments import split_vmstate_object
from harness.processes import wait_until
from harness.scripted_vm import get_start_error

pytestmark = pytest.mark.cluster_options(gateways=2)


def test_vm_without_the_object_migrates_after_object_add(hosts, qemu_version):
    arguments, properties = split_vmstate_object(hosts.get_arguments())
    source = hosts.start_qemu(arguments)
    source.write(0, "a")
    hosts.restart_gateway()
    assert source.read(0) == "a"
    source.execute("object-add", **properties)
    destination = hosts.migrate_vm(source)
    destination.write(1, "b")
    assert destination.read(0) == "a"


def test_destination_without_the_object_does_not_start(cluster, hosts, qemu_version):
    source = hosts.start_owner()
    arguments, _ = split_vmstate_object(hosts.get_arguments("gateway1"))
    get_start_error([*arguments, "-incoming", hosts.create_migration_uri()])
    assert "enable-vmstate" in cluster.read_log("gateway1")
    source.write(0, "b")


def test_guest_that_arrives_without_a_token_does_not_write(hosts):
    source = hosts.start_qemu(split_vmstate_object(hosts.get_arguments())[0])
    source.write(0, "a")
    destination = hosts.migrate_vm(source)
    hosts.assert_refused(destination, destination.submit_write(0, "x"), reason="")
    source.execute("cont")
    assert source.read(0) == "a"
    source.write(0, "b")


def test_state_without_a_token_is_restored_under_an_unverified_handover(hosts):
    vm = hosts.start_qemu(split_vmstate_object(hosts.get_arguments())[0])
    vm.write(0, "a")
    path = hosts.save_and_kill_vm(vm)
    hosts.run_volume("handover", "start", "--to", "gateway1", "--unverified")
    vm = hosts.restore_vm(path, "gateway1")
    assert vm.read(0) == "a"
    vm.write(0, "b")
    hosts.run_volume("handover", "end")
    destination = hosts.migrate_vm(vm, "gateway0")
    destination.write(1, "c")
    assert destination.read(0) == "b"


def test_status_lists_a_vm_whose_relay_has_restarted(cluster, hosts, qemu_version):
    def is_listed():
        return any(f"VM process {source.pid}" in problem["description"]
                   for problem in cluster.get_status()["problems"])

    source = hosts.start_owner()
    cluster.kill("relay0")
    cluster.start("relay0")
    cluster.wait_until(is_listed, "status lists the VM")
    source.write(0, "b")
    hosts.assert_migration_is_refused(source, reason="")
    wait_until(source.is_running, "the source runs")
    source.write(0, "c")

    source.execute("object-del", id="walbd")
    source.execute("object-add", **split_vmstate_object(hosts.get_arguments())[1])
    cluster.wait_until(lambda: not is_listed(), "status no longer lists the VM")
    destination = hosts.migrate_vm(source)
    destination.write(1, "d")
    assert destination.read(0) == "c"


def test_migration_fails_if_the_relay_of_its_destination_has_restarted(cluster, hosts):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination()
    cluster.kill("relay1")
    cluster.start("relay1")
    source.start_migration(uri)
    source.wait_for_migration("failed")
    destination.assert_no_guest_has_arrived()
    source.write(0, "b")
