"""The source's gateway restarts during pre-copy, and returns to a guest that has no ring."""

import re
import time

import pytest

from harness.cluster import MIB
from harness.guest import get_attach_arguments
from harness.scripted_vm import BLOCKED_SECONDS
from harness.volume import connect
from test_vm_pre_copy import complete_migration, complete_read_in_pre_copy
from test_vm_switchover import migrate_without_switchover

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


def migrate_across_restart(cluster, hosts, resets_device, resets_before_close=False):
    """Returns the source, the destination, and the character in the buffer of its read of "a".

    With `resets_before_close`, QEMU 7.2 reconnects without a handshake."""
    source, destination, read = complete_read_in_pre_copy(cluster, hosts)
    if resets_before_close:
        with source.reset_device_after_suspension():
            cluster.kill("gateway0")
    else:
        cluster.kill("gateway0")
        if resets_device:
            source.reset_device()
    cluster.start("gateway0")
    hosts.wait_for_attachment("gateway0", source)
    if not resets_device:
        source.read(1)  # QEMU has started the queue on the new connection.
    complete_migration(source, destination)
    return source, destination, destination.get_buffer_character(read)


def read_byte_after_exit(cluster, volume, destination):
    time.sleep(BLOCKED_SECONDS)  # The gateway may refuse the guest or complete the write.
    destination.kill()
    cluster.wait_until(lambda: volume.get_info()["owner"] is None, "the volume has no owner")
    cluster.run("volume", "handover", "end", volume.name)
    with connect(volume.get_uri("gateway1")) as handle:
        return handle.pread(1, 0)


def add_nbd_disk(cluster, hosts, create_volume, monkeypatch):
    """Returns a volume that every later VM of `hosts` has as its second disk."""
    nbd_volume = create_volume("volume1", MIB)
    get_vhost_user_arguments = hosts.get_arguments

    def get_arguments(gateway, options):
        if gateway == "gateway1":
            cluster.run("volume", "handover", "start", nbd_volume.name, "--to", gateway)
        arguments = get_attach_arguments(cluster, nbd_volume.name, "nbd", gateway)
        node = arguments[arguments.index("-blockdev") + 1]
        node_name = re.search("node-name=([^,]+)", node)[1]
        return [*get_vhost_user_arguments(gateway, options), "-blockdev", node,
                "-device", f"virtio-blk-pci,id=second,drive={node_name},addr=10"]

    monkeypatch.setattr(hosts, "get_arguments", get_arguments)
    return nbd_volume


def submit_nbd_write(vm, character):
    """The scripted guest drives one device, so the monitor copies its buffer to the second disk."""
    command = f'qemu-io -d second/virtio-backend "aio_write -q -P {ord(character)} 0 4k"'
    vm.execute("human-monitor-command", **{"command-line": command})


@pytest.mark.parametrize("resets_device", [False, True])
def test_outdated_buffer_is_not_written_after_a_takeover(cluster, hosts, resets_device):
    source, destination, character = migrate_across_restart(cluster, hosts, resets_device)
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    source.kill()
    if resets_device:
        destination.start_driver()
        destination.submit_write(0, character)
    else:
        destination.write(0, character)
    assert read_byte_after_exit(cluster, hosts.volume, destination) == b"a"


@pytest.mark.parametrize("resets_device", [False, True])
@pytest.mark.parametrize("sends_sigterm", [False, True])
def test_outdated_buffer_is_not_written_to_an_nbd_disk(cluster, hosts, create_volume, monkeypatch,
                                                       resets_device, sends_sigterm):
    nbd_volume = add_nbd_disk(cluster, hosts, create_volume, monkeypatch)
    source, destination, character = migrate_across_restart(cluster, hosts, resets_device)
    if sends_sigterm:
        source.terminate_process()
    source.kill()
    submit_nbd_write(destination, character)
    assert read_byte_after_exit(cluster, nbd_volume, destination) in (b"\0", b"a")


@pytest.mark.parametrize("resets_device", [False, True])
def test_outdated_buffer_is_not_written_after_a_takeover_of_another_disk(
        cluster, hosts, create_volume, monkeypatch, resets_device):
    nbd_volume = add_nbd_disk(cluster, hosts, create_volume, monkeypatch)
    source, destination, character = migrate_across_restart(cluster, hosts, resets_device)
    cluster.run("volume", "takeover", nbd_volume.name, "--to", "gateway1", "--yes")
    source.kill()
    submit_nbd_write(destination, character)
    assert read_byte_after_exit(cluster, nbd_volume, destination) in (b"\0", b"a")


def test_reconnect_without_a_handshake_fences_every_disk(cluster, hosts, create_volume,
                                                         monkeypatch):
    nbd_volume = add_nbd_disk(cluster, hosts, create_volume, monkeypatch)
    source, destination, character = migrate_across_restart(
        cluster, hosts, resets_device=True, resets_before_close=True)
    assert character == "?"
    source.kill()
    destination.start_driver()
    destination.submit_write(0, character)
    submit_nbd_write(destination, character)
    assert read_byte_after_exit(cluster, nbd_volume, destination) == b"\0"
    assert read_byte_after_exit(cluster, hosts.volume, destination) == b"a"


@pytest.mark.parametrize("qemu_version", [10], indirect=True)  # Its destination reconnects.
@pytest.mark.parametrize("writes_before_exit", [False, True])
def test_destination_on_the_same_gateway_is_fenced(cluster, hosts, qemu_version,
                                                   writes_before_exit):
    """An earlier write is refused before the exit, so only a later one races with the release."""
    source, destination, read = complete_read_in_pre_copy(cluster, hosts, "gateway0")
    cluster.kill("gateway0")
    source.reset_device()
    cluster.start("gateway0")
    hosts.wait_for_attachment("gateway0", source)
    complete_migration(source, destination)
    character = destination.get_buffer_character(read)
    destination.start_driver()
    if writes_before_exit:
        write = destination.submit_write(0, character)
        cluster.wait_until(
            lambda: write in destination.list_completions() or hosts.volume.is_destination_waiting()
            or "refusing every disk" in cluster.read_log("gateway0"),
            "the write completes, waits or is refused")
    cluster.pause("etcd0")  # The destination sees the exit while the release looks the volume up.
    source.kill()
    if not writes_before_exit:
        destination.submit_read(1)  # Its session updates the record, and a held write does not.
        destination.submit_write(0, character)
    time.sleep(BLOCKED_SECONDS)
    cluster.resume("etcd0")
    assert read_byte_after_exit(cluster, hosts.volume, destination) == b"a"


@pytest.mark.parametrize("is_paused", [False, True])
def test_restart_after_a_migration_fences_no_disk(cluster, hosts, create_volume, monkeypatch,
                                                  qemu_version, is_paused):
    nbd_volume = add_nbd_disk(cluster, hosts, create_volume, monkeypatch)
    if is_paused:
        source, destination = migrate_without_switchover(hosts)
    else:
        source, destination, _ = complete_read_in_pre_copy(cluster, hosts)
        complete_migration(source, destination)
        time.sleep(BLOCKED_SECONDS)  # The report of the switchover commits.
    hosts.restart_gateway()
    hosts.wait_for_attachment("gateway0", source)
    if qemu_version == 10:
        time.sleep(BLOCKED_SECONDS)  # It starts the queue after its handshake.
    source.kill()
    for volume in (hosts.volume, nbd_volume):
        cluster.wait_until(
            lambda: (volume.get_info()["attachment"] or {}).get("process_id") == destination.pid,
            f"the destination has {volume.name}")
