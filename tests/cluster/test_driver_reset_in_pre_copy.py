"""A guest resets its virtio device after the source's gateway has stopped during pre-copy."""

import time

import pytest

from harness.cluster import NODES
from harness.known_issues import parametrize_trigger
from harness.scripted_vm import BLOCKED_SECONDS
from test_source_without_ring import add_nbd_disk, read_byte_after_exit
from test_vm_pre_copy import (complete_migration, complete_read_in_pre_copy,
                              stop_gateway_after_read_in_pre_copy)
from test_vm_switchover import start_handover

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


@pytest.mark.parametrize("reset_side,resets_device", [
    ("source", False), ("destination", False), ("destination", True), ("source", True),
    ("disconnected_source", True)])
def test_guest_does_not_write_an_outdated_read_buffer(cluster, hosts, reset_side, resets_device):
    source, destination, read = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    if reset_side == "source":
        if resets_device:
            source.reset_device()
        cluster.start("gateway0")
        hosts.wait_for_attachment("gateway0", source)
        if not resets_device:
            source.read(1)  # QEMU has started the queue on the new connection.
    elif reset_side == "disconnected_source":
        source.reset_device()
    complete_migration(source, destination)
    source.kill()
    if reset_side != "source":
        cluster.start("gateway0")
    buffer_content = destination.get_buffer_character(read)
    if resets_device:
        destination.reset_device()
        destination.start_driver()

    destination.submit_write(0, buffer_content)
    time.sleep(BLOCKED_SECONDS)  # The gateway may refuse the guest or complete the write.
    destination.kill()
    hosts.wait_until_free()
    hosts.run_volume("handover", "end")
    assert hosts.read_block(0) == "a"


@pytest.mark.parametrize("restarts_driver_on_source", [False, True])
def test_guest_is_refused_while_the_gateway_of_its_source_stays_down(
        cluster, hosts, qemu_version, restarts_driver_on_source):
    source, destination, read = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    source.reset_device()
    if restarts_driver_on_source:
        source.start_driver()
    complete_migration(source, destination)
    character = destination.get_buffer_character(read)
    destination.reset_device()
    destination.start_driver()
    write = destination.submit_write(0, character)
    cluster.wait_until(lambda: write in destination.list_completions()
                       or "refusing every disk" in cluster.read_log("gateway1"),
                       "the write completes or is refused")
    destination.assert_blocked(write)
    assert "guest memory may lack data" in hosts.wait_until_waiting(destination)
    destination.kill()
    source.kill()
    cluster.start("gateway0")
    assert read_byte_after_exit(cluster, hosts.volume, destination) == b"a"


def test_guest_without_a_driver_writes_its_nbd_disk_after_a_migration(
        cluster, hosts, create_volume, monkeypatch, qemu_version):
    nbd_volume = add_nbd_disk(cluster, hosts, create_volume, monkeypatch)
    source, destination, _ = complete_read_in_pre_copy(cluster, hosts)
    source.reset_device()
    complete_migration(source, destination)
    source.kill()
    command = f'qemu-io -d second/virtio-backend "write -q -P {ord("c")} 0 4k"'
    assert destination.execute("human-monitor-command", **{"command-line": command}) == ""
    destination.start_driver()
    destination.write(2, "d")
    assert read_byte_after_exit(cluster, nbd_volume, destination) == b"c"


def test_guest_without_a_driver_migrates_while_the_gateway_is_down(cluster, hosts, qemu_version):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    cluster.kill("gateway0")
    source.reset_device()
    source.migrate_to(destination, uri)
    destination.start_driver()
    destination.write(1, "b")
    assert destination.read(0) == "a"


def test_guest_with_its_ring_keeps_a_disk_whose_switchover_was_not_reported(
        cluster, hosts, qemu_version):
    source, destination, read = complete_read_in_pre_copy(cluster, hosts)
    cluster.pause(*NODES)
    complete_migration(source, destination)
    cluster.kill("gateway0")
    source.kill()
    cluster.resume(*NODES)
    cluster.start("gateway0")
    hosts.wait_for_attachment("gateway1", destination)
    assert destination.get_buffer_character(read) == "a"
    destination.write(2, "c")


@pytest.mark.parametrize("reads_first", [False, True])
def test_restart_of_the_destination_gateway_hides_no_lost_pages(cluster, hosts, reads_first):
    source, destination, read = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    source.reset_device()
    complete_migration(source, destination)
    character = destination.get_buffer_character(read)
    source.kill()
    cluster.start("gateway0")
    hosts.wait_for_attachment("gateway1", destination)
    if reads_first:
        destination.start_driver()
        destination.submit_read(1)
    time.sleep(BLOCKED_SECONDS)  # The gateway saves its list of VMs.
    hosts.restart_gateway("gateway1")
    time.sleep(BLOCKED_SECONDS)  # QEMU reconnects.
    if not reads_first:
        destination.start_driver()
    destination.submit_write(0, character)
    assert read_byte_after_exit(cluster, hosts.volume, destination) == b"a"


@parametrize_trigger("resumes_source", "journal/bugs/driver_reset_hides_lost_pages.md")
def test_resume_of_the_source_hides_no_lost_pages(cluster, hosts, resumes_source):
    source, destination, read = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    source.reset_device()
    complete_migration(source, destination)
    character = destination.get_buffer_character(read)
    cluster.start("gateway0")
    hosts.wait_for_attachment("gateway0", source)
    if resumes_source:
        source.execute("cont")
        source.start_driver()
        source.read(1)
    source.kill()
    destination.start_driver()
    destination.submit_write(0, character)
    assert read_byte_after_exit(cluster, hosts.volume, destination) == b"a"
