"""Open bugs of the fence that the release of a vhost-user source applies to its destination."""

import re
import time

import pytest

from test_source_without_ring import add_nbd_disk, read_byte_after_exit, submit_nbd_write
from test_vm_pre_copy import complete_migration, complete_read_in_pre_copy
from test_vm_switchover import start_handover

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


@expect_failure("journal/bug-yank_fences_correct_guest.md")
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


@expect_failure("journal/bug-known2_resumed_source_and_destination_write.md")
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


@expect_failure("journal/bug-release_fence_is_bypassed.md")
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
