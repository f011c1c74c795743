"""A second VM reads a volume by a `--live` vhost-user disk while its owner has a handover."""

import contextlib

import pytest

from harness.scripted_vm import ScriptedVm, get_vm_arguments

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("observer_front_end", ["nbd", "vhost-user"])]


@pytest.fixture
def start_observer(cluster, hosts, directory, observer_front_end):
    """Only a vhost-user observer reports the steps of a migration."""
    with contextlib.ExitStack() as stack:
        def start():
            observer = ScriptedVm(directory, get_vm_arguments(
                cluster, hosts.volume.name, observer_front_end, options=["--live"]))
            stack.callback(observer.kill)
            assert observer.read(0) == "a"
            return observer

        yield start


def start_handover(cluster, hosts):
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "it is recorded")
    return destination, uri


def save_and_stop(vm):
    vm.start_migration("exec:cat >/dev/null")
    vm.wait_for_migration("completed")
    vm.kill()


def test_owner_migrates_after_the_observer_is_saved(cluster, hosts, start_observer):
    source = hosts.start_owner()
    observer = start_observer()
    destination, uri = start_handover(cluster, hosts)
    save_and_stop(observer)
    source.write(0, "b")
    source.migrate_to(destination, uri)
    source.kill()
    hosts.assert_request_completes(destination, destination.submit_write(0, "c"))


@pytest.mark.parametrize("front_end", ["vhost-user"])
def test_observer_starts_after_the_switchover(cluster, hosts, start_observer):
    source = hosts.start_owner()
    destination, uri = start_handover(cluster, hosts)
    source.migrate_to(destination, uri)
    start_observer()
    source.kill()
    hosts.assert_request_completes(destination, destination.submit_write(0, "c"))


@pytest.mark.parametrize("front_end", ["nbd"])
def test_outdated_destination_waits_beside_a_running_source(cluster, hosts, start_observer):
    source = hosts.start_owner()
    observer = start_observer()
    destination, uri = start_handover(cluster, hosts)
    source.migrate_to(destination, uri)
    source.execute("cont")
    source.write(0, "b")
    save_and_stop(observer)
    assert source.read(0) == "b"
    assert hosts.wait_until_completed_or_waiting(destination, destination.submit_write(0, "x"))
    assert source.read(0) == "b"
