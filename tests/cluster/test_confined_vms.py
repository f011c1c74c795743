"""P7 and P8 together: the attachments of VMs at confined gateways."""

import pytest

from harness.access import get_grants, issue_confined_gateways
from harness.attachments import on_vhost_user
from harness.cluster import NODES
from harness.processes import TIMEOUT_SECONDS, assert_fails
from harness.scripted_vm import get_start_error

SPARE_NODE = "node3"


@pytest.fixture
def cluster(new_cluster):
    """The spare node is stopped, so that every other node gets a replica."""
    new_cluster.configure(gateways=2, nodes=len(NODES) + 1)
    issue_confined_gateways(new_cluster)
    new_cluster.start(*(name for name in new_cluster.list_processes() if name != SPARE_NODE))
    return new_cluster


@pytest.fixture
def source(hosts):
    hosts.run_volume("attach", "--to", "gateway0")
    return hosts.start_owner()


def wait_for_grants(hosts, expected_grants):
    hosts.cluster.wait_until(
        lambda: get_grants(hosts.cluster, hosts.volume.name) == expected_grants,
        f"the grants are {expected_grants}")


def test_vm_migrates_back_and_forth_with_permanent_grants(hosts, source):
    hosts.run_volume("attach", "--to", "gateway1")
    vm = source
    for gateway, character in ("gateway1", "b"), ("gateway0", "c"):
        source, vm = vm, hosts.migrate_vm(vm, gateway)
        vm.write(0, character)
        source.kill()
    assert vm.read(0) == "c"
    wait_for_grants(hosts, ["gateway0", "gateway1"])


@pytest.mark.parametrize("step", ["first_write", "takeover", "source_exit"])
def test_handover_moves_the_grant(hosts, source, step):
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination = hosts.migrate_vm(source)
    assert destination.read(0) == "a"
    if step == "takeover":
        hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    if step != "source_exit":
        destination.write(0, "b")
    source.kill()
    hosts.run_volume("handover", "end")
    wait_for_grants(hosts, ["gateway1"])
    assert destination.read(0) == ("a" if step == "source_exit" else "b")
    destination.write(0, "c")
    hosts.wait_for_attachment("gateway1", destination)
    destination.kill()
    hosts.wait_until_free()


@pytest.mark.parametrize("cause", ["destination_exit", "source_write"])
def test_failed_migration_ends_the_grant_that_it_added(hosts, source, cause):
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination = hosts.migrate_vm(source)
    source.execute("cont")
    destination.kill() if cause == "destination_exit" else source.write(0, "b")
    hosts.run_volume("handover", "end")
    wait_for_grants(hosts, ["gateway0"])
    source.write(0, "c")
    if cause == "source_write":
        hosts.assert_fenced(destination, reason="")
    assert source.read(0) == "c"


def test_vm_that_was_detached_by_force_stays_out_after_a_new_grant(hosts, source):
    hosts.run_volume("detach", "--force")
    hosts.run_volume("attach", "--to", "gateway0")
    hosts.assert_fenced(source)
    assert hosts.start_vm().read(0) == "a"


@on_vhost_user
def test_qemu_fails_to_start_without_a_grant(cluster, hosts, qemu_version):
    hosts.run_volume("attach", "--to", "gateway0")
    arguments = hosts.get_arguments()
    hosts.run_volume("detach")
    get_start_error(arguments)
    assert "is not granted to gateway gateway0" in cluster.read_log("gateway0")


@on_vhost_user
def test_fenced_qemu_with_a_request_in_flight_can_stop(cluster, hosts, qemu_version):
    hosts.run_volume("attach", "--to", "gateway0")
    vm = hosts.start_owner()
    cluster.pause("node0", "node1")
    request = vm.submit_write(0, "x")
    vm.wait_for(vm.submit_flush())  # The gateway has fetched the write.
    cluster.kill("gateway0")
    cluster.resume("node0", "node1")
    hosts.run_volume("takeover", "--to", "gateway0", "--yes")
    cluster.start("gateway0")
    hosts.wait_until_waiting(vm)
    vm.execute("stop")
    assert request not in vm.list_completions()


def start_migrated_reader(hosts):
    hosts.run_volume("attach", "--to", "gateway0")
    hosts.write_from_other_vm("a")
    source = hosts.start_reader()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination = hosts.migrate_vm(source, options=["--read-only"])
    source.kill()
    hosts.wait_for_holders(destination)
    return destination


def test_read_only_source_that_has_exited_loses_its_grant(hosts):
    destination = start_migrated_reader(hosts)
    hosts.run_volume("handover", "end")
    wait_for_grants(hosts, ["gateway1"])
    assert destination.read(0) == "a"


@pytest.fixture
def readers(hosts):
    """A reader that has stayed on gateway0, and one that has migrated to gateway1."""
    for gateway in "gateway0", "gateway1":
        hosts.run_volume("attach", "--to", gateway)
    hosts.write_from_other_vm("a")
    remaining_vm, source = hosts.start_reader(), hosts.start_reader()
    migrated_vm = hosts.migrate_vm(source, options=["--read-only"])
    source.kill()
    return remaining_vm, migrated_vm


def test_drain_moves_a_replica_of_a_shared_read_only_volume(cluster, readers):
    cluster.start(SPARE_NODE)
    cluster.run("node", "drain", NODES[0], "--wait", "--timeout", int(TIMEOUT_SECONDS) - 10)
    assert [vm.read(0) for vm in readers] == ["a", "a"]


def test_each_reader_keeps_its_grant(cluster, hosts, readers):
    remaining_vm, migrated_vm = readers
    for gateway in "gateway0", "gateway1":
        assert_fails(cluster.run("volume", "detach", hosts.volume.name, "--from", gateway,
                                 check=False), "--force")
    later_vm = hosts.start_reader("gateway1")
    migrated_vm.kill()
    hosts.wait_for_holders(remaining_vm, later_vm)
    wait_for_grants(hosts, ["gateway0", "gateway1"])
    assert later_vm.read(0) == remaining_vm.read(0) == "a"
