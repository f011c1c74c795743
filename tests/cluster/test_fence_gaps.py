"""Corner cases of the fence that the release of a vhost-user source applies to its destination."""

import re
import time

import pytest

from harness.scripted_vm import BLOCKED_SECONDS
from test_source_without_ring import add_nbd_disk, read_byte_after_exit, submit_nbd_write
from test_vm_pre_copy import complete_migration, complete_read_in_pre_copy
from test_vm_switchover import migrate_without_switchover, start_handover

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


def expect_failure(reason):
    return pytest.mark.xfail(raises=AssertionError, strict=False, reason=reason)


def wait_for_release(hosts, source):
    """Returns the process id of the VM that has the volume afterwards, or None."""
    def get_process_id():
        return (hosts.volume.get_info()["attachment"] or {}).get("process_id")

    hosts.cluster.wait_until(lambda: get_process_id() != source.pid, "the source is released")
    return get_process_id()


@expect_failure("journal/bugs/yank_fences_correct_guest.md")
def test_correct_destination_succeeds_a_source_with_a_closed_socket(hosts, monkeypatch):
    # The source must exit before it reconnects, also on a loaded machine.
    arguments = [re.sub(r"reconnect=1\b", "reconnect=600", argument)
                 for argument in hosts.get_arguments()]
    with monkeypatch.context() as patch:
        patch.setattr(hosts, "get_arguments", lambda gateway, options: arguments)
        source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    source.execute("stop")
    source.execute("cont")
    source.write(0, "b")
    source.execute("yank", instances=[{"type": "chardev", "id": f"walbd-{hosts.volume.name}"}])
    source.migrate_to(destination, uri)
    source.kill()
    assert wait_for_release(hosts, source) == destination.pid


def test_destination_does_not_succeed_a_resumed_source_whose_driver_restarted(hosts):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    source.execute("stop")
    source.migrate_to(destination, uri)
    source.execute("cont")
    source.write(0, "b")
    source.reset_device()
    source.start_driver()
    source.write(0, "c")
    source.kill()
    assert wait_for_release(hosts, source) != destination.pid


def test_destination_does_not_succeed_a_source_that_was_resumed_twice(hosts):
    source, destination = migrate_without_switchover(hosts)
    source.execute("cont")
    source.write(0, "b")
    source.execute("stop")
    source.execute("cont")
    assert source.read(0) == "b"
    source.kill()
    assert wait_for_release(hosts, source) != destination.pid


def test_destination_does_not_succeed_a_source_that_resumed_after_a_restart(hosts, qemu_version):
    source, destination = migrate_without_switchover(hosts)
    hosts.restart_gateway()
    hosts.wait_for_attachment("gateway0", source)
    source.execute("cont")
    assert source.read(0) == "a"  # The write is not in the backlog of the reconnect.
    source.write(0, "b")
    source.kill()
    assert wait_for_release(hosts, source) != destination.pid


def test_destination_on_the_same_gateway_does_not_succeed_a_resumed_source(cluster, hosts):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts, "gateway0")
    source.execute("stop")
    source.migrate_to(destination, uri)
    source.execute("cont")
    source.write(0, "b")
    destination.execute("cont")
    destination.submit_write(0, "x")  # The destination polls the record while this write waits.
    cluster.wait_until(
        lambda: "writes wait for the source" in cluster.run("status", check=False).stdout,
        "the write waits")
    cluster.pause("etcd0")  # The destination sees the exit while the release looks the volume up.
    source.kill()
    time.sleep(BLOCKED_SECONDS)
    cluster.resume("etcd0")
    assert read_byte_after_exit(cluster, hosts.volume, destination) == b"b"


@pytest.mark.parametrize("is_paused", [False, True])
def test_restarts_before_the_migration_fence_nothing(hosts, qemu_version, is_paused):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    hosts.restart_gateway()
    assert source.read(0) == "a"
    source.write(0, "b")
    source.reset_device()
    source.start_driver()
    source.write(0, "c")
    if is_paused:
        source.execute("stop")
    source.migrate_to(destination, uri)
    source.kill()
    destination.execute("cont")
    hosts.assert_request_completes(destination, destination.submit_write(1, "d"))
    assert destination.read(0) == "c"


def test_outdated_buffer_is_not_written_to_an_nbd_disk_after_the_end_of_the_handover(
        cluster, hosts, create_volume, monkeypatch):
    nbd_volume = add_nbd_disk(cluster, hosts, create_volume, monkeypatch)
    source, destination, read = complete_read_in_pre_copy(cluster, hosts)
    hosts.run_volume("handover", "end")
    cluster.kill("gateway0")
    source.reset_device()
    cluster.start("gateway0")
    hosts.wait_for_attachment("gateway0", source)
    complete_migration(source, destination)
    character = destination.get_buffer_character(read)
    source.kill()
    time.sleep(2)  # The source's gateway releases both volumes.
    submit_nbd_write(destination, character)
    assert read_byte_after_exit(cluster, nbd_volume, destination) in (b"\0", b"a")
