"""P7 in a live migration, which needs no walbd command. test_migration.py has a Linux guest."""

import re
import threading

import nbd
import pytest

from harness.attachments import on_either_host, on_nbd, on_qemu_10, on_vhost_user
from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


@pytest.mark.sanitize
@on_either_host
def test_first_write_of_the_destination_fences_the_source(hosts, qemu_version, gateway):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination(gateway)
    source.write(0, "b")
    source.migrate_to(destination, uri)
    assert destination.read(0) == "b"
    hosts.wait_for_holders(source, destination)
    destination.write(0, "c")
    hosts.wait_for_attachment(gateway, destination)

    source.execute("cont")
    hosts.assert_fenced(source)
    destination.kill()
    hosts.wait_until_free()
    hosts.assert_fenced(source)
    assert hosts.read_block(0) == "c"


@on_either_host
@pytest.mark.parametrize("is_paused", [False, True])
@pytest.mark.parametrize("event", ["none", "crash", "sigterm", "driver_restart"])
def test_write_of_a_resumed_source_fences_the_destination(hosts, gateway, is_paused, event):
    source = hosts.start_owner()
    if is_paused:
        source.execute("stop")
    destination = hosts.migrate_vm(source, gateway)
    if not is_paused:
        assert destination.read(0) == "a"
    source.execute("cont")
    if event == "driver_restart":
        source.reset_device()
        source.start_driver()
    source.write(0, "b")
    if event == "sigterm":
        source.terminate_process()
    if event != "none":
        source.kill()
        hosts.wait_until_free()

    destination.execute("cont")
    hosts.assert_fenced(destination)
    source.kill()
    hosts.wait_until_free()
    assert hosts.read_block(0) == "b"


@on_either_host
def test_only_one_of_two_concurrent_first_writes_succeeds(cluster, hosts, gateway):
    source = hosts.start_owner()
    vms = {"s": source, "d": hosts.migrate_vm(source, gateway)}
    source.execute("cont")
    cluster.pause(*NODES)
    requests = {character: vm.submit_write(0, character) for character, vm in vms.items()}
    cluster.resume(*NODES)
    winner = cluster.wait_until(lambda: next(
        (character for character, vm in vms.items() if vm.has_succeeded(requests[character])),
        None), "one write succeeds")
    (loser,) = set(vms) - {winner}
    hosts.assert_refused(vms[loser], requests[loser])
    assert vms[winner].read(0) == winner


def test_source_continues_after_its_destination_has_read_and_exited(hosts):
    source = hosts.start_owner()
    destination = hosts.migrate_vm(source)
    assert destination.read(0) == "a"
    destination.kill()
    hosts.wait_for_holders(source)
    source.execute("cont")
    source.write(1, "b")
    assert source.read(0) == "a"


def test_retry_does_not_revive_the_first_destination(hosts, qemu_version):
    source = hosts.start_owner()
    old_destination = hosts.migrate_vm(source)
    source.execute("cont")
    source.write(0, "b")
    destination = hosts.migrate_vm(source)
    source.kill()
    hosts.assert_fenced(old_destination)
    assert destination.read(0) == "b"
    destination.write(1, "c")


def test_vm_migrates_onward_without_having_written(hosts):
    vm = hosts.start_owner()
    for gateway in "gateway1", "gateway0", "gateway0":
        source, vm = vm, hosts.migrate_vm(vm, gateway)
        source.kill()
    assert vm.read(0) == "a"
    vm.write(0, "b")
    hosts.wait_for_attachment("gateway0", vm)


def test_paused_vm_keeps_its_volume_in_a_migration(hosts, qemu_version):
    source = hosts.start_owner()
    source.execute("stop")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    source.kill()
    hosts.wait_for_attachment("gateway1", destination)
    hosts.assert_second_vm_is_refused("gateway0", f"VM process {destination.pid}")
    hosts.assert_deletion_is_refused(destination)
    destination.execute("cont")
    assert destination.read(0) == "a"


@pytest.mark.parametrize("event", ["pause", "live_dump", "driver_restart"])
def test_event_before_the_migration_fences_nothing(hosts, qemu_version, event):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination()
    if event == "driver_restart":
        source.reset_device()
        source.start_driver()
    else:
        source.execute("stop") if event == "pause" else hosts.save_vm(source)
        source.execute("cont")
    source.write(0, "b")
    source.migrate_to(destination, uri)
    source.kill()
    destination.write(1, "c")
    assert destination.read(0) == "b"


@on_vhost_user
@on_qemu_10
def test_dirty_rate_measurement_fences_nothing(cluster, hosts, qemu_version):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination()
    source.execute("calc-dirty-rate", **{"calc-time": 1, "mode": "dirty-bitmap"})
    cluster.wait_until(lambda: source.execute("query-dirty-rate")["status"] == "measured",
                       "the measurement ends")
    source.write(0, "b")
    source.migrate_to(destination, uri)
    destination.write(1, "c")


@pytest.mark.parametrize("event", ["pause", "reboot"])
def test_stop_of_the_queues_during_pre_copy_releases_nothing(hosts, directory, event):
    source = hosts.start_owner()
    source.start_migration(f"exec:cat >{directory}/state", bytes_per_second=1000)
    source.wait_for_migration("active")
    source.execute("stop" if event == "pause" else "system_reset")
    hosts.assert_second_vm_is_refused("gateway1", f"VM process {source.pid}")
    hosts.assert_deletion_is_refused(source)
    hosts.wait_for_attachment("gateway0", source)
    assert source.execute("query-migrate")["status"] == "active"
    source.execute("cont") if event == "pause" else source.start_driver()
    assert source.read(0) == "a"


@on_either_host
@pytest.mark.parametrize("is_written", [False, True])
def test_guest_first_starts_its_driver_after_the_migration(hosts, gateway, is_written):
    if is_written:
        hosts.write_from_other_vm("a")
    source = hosts.start_vm(starts_driver=False)
    destination = hosts.migrate_vm(source, gateway)
    source.kill()
    destination.start_driver()
    assert destination.read(0) == ("a" if is_written else "\0")
    destination.write(0, "b")


@pytest.mark.parametrize("cause", ["detach", "takeover", "migration"])
def test_fenced_vm_does_not_return_by_a_migration(hosts, qemu_version, cause):
    source = hosts.start_owner()
    if cause == "migration":
        other_vm = hosts.migrate_vm(source)
    else:
        hosts.run_volume(*(["detach", "--force"] if cause == "detach" else
                           ["takeover", "--to", "gateway1", "--yes"]))
        other_vm = hosts.start_vm("gateway1")
    other_vm.write(0, "b")
    other_vm.kill()
    hosts.wait_until_free()
    source.execute("cont")
    hosts.assert_migration_is_refused(source)
    assert hosts.start_vm("gateway1").read(0) == "b"


@on_vhost_user
@pytest.mark.parametrize("survivor_misses_attach", [False, True])
def test_guest_from_before_a_forced_recovery_does_not_migrate(cluster, hosts,
                                                              survivor_misses_attach):
    hosts.write_from_other_vm("a")
    source = None if survivor_misses_attach else hosts.start_owner()
    hosts.volume.wait_until_healthy()
    cluster.stop("node2")
    source = source or hosts.start_owner()
    source.write(0, "b")
    hosts.recover_from_stopped_node2()
    hosts.wait_until_waiting(source)
    hosts.volume.wait_until_healthy()
    hosts.assert_migration_is_refused(source)
    assert hosts.start_vm("gateway1").read(0) == "a"


@pytest.mark.parametrize("was_recovered", [False, True])
def test_destination_does_not_read_older_data_after_a_recovery(cluster, hosts, was_recovered):
    if was_recovered:
        cluster.stop("node2")
        hosts.recover_from_stopped_node2()
        hosts.volume.wait_until_healthy()
    with connect(hosts.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    hosts.wait_until_free()
    hosts.volume.wait_until_healthy()
    cluster.stop("node2")
    source = hosts.start_vm()
    source.write(0, "b")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    assert destination.read(0) == "b"

    hosts.recover_from_stopped_node2()
    hosts.assert_refused(destination, destination.submit_read(0))


@pytest.mark.parametrize("front_end, is_fenced", [("nbd", False), ("nbd", True),
                                                  ("vhost-user", True)])
def test_source_exits_on_sigterm(hosts, qemu_version, is_fenced):
    """QEMU flushes an NBD disk before it exits."""
    source = hosts.start_owner()
    destination = hosts.migrate_vm(source)
    if is_fenced:
        destination.write(0, "b")
    source.terminate_process()
    destination.write(1, "c")
    assert destination.read(0) == ("b" if is_fenced else "a")


def test_destination_writes_and_exits_before_its_paused_source(hosts):
    source = hosts.start_owner()
    source.execute("stop")
    destination = hosts.migrate_vm(source)
    destination.execute("cont")
    destination.write(0, "b")
    destination.terminate_process()


def test_destination_writes_while_etcd_is_down(cluster, hosts):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination()
    cluster.kill("etcd0")
    source.write(0, "b")
    source.migrate_to(destination, uri)
    source.kill()
    request = destination.submit_write(0, "c")
    destination.wait_for(request)


@on_vhost_user
def test_migrated_guest_uses_the_size_after_a_resize(hosts):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    for size_mib in range(2, 6):
        hosts.run_volume("resize", "--size", f"{size_mib}M")
        assert destination.read(size_mib * MIB // BLOCK_SIZE - 1) == "\0"


@pytest.mark.parametrize("front_end", ["vhost-user", pytest.param("nbd", marks=pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="journal/bugs/rate_limit_extends_downtime.md"))])
def test_switchover_does_not_wait_for_the_rate_limit(hosts):
    source = hosts.start_owner()
    hosts.run_volume("set", "--iops", "1")
    destination, uri = hosts.start_destination("gateway1")
    # QEMU's NBD client has at most 16 requests in flight, and merges those of adjacent blocks.
    requests = [source.submit_write(2 * index, "b") for index in range(16)]
    source.wait_for(requests[0])
    source.migrate_to(destination, uri)
    downtime_seconds = source.execute("query-migrate")["downtime"] / 1000
    assert downtime_seconds < len(requests) / 2


def write_blocks_and_sectors(handle, stop_event, errors):
    """Follows each write of a block with a write of its first sector."""
    buffers = [nbd.Buffer.from_bytearray(bytearray(b"a" * size))
               for size in (BLOCK_SIZE, 512)]
    cookies, block = [], 0
    try:
        while not stop_event.is_set():
            while len(cookies) < 16:
                cookies += [handle.aio_pwrite(data, block * BLOCK_SIZE) for data in buffers]
                block = (block + 1) % 128
            handle.poll(100)
            while cookies and handle.aio_command_completed(cookies[0]):
                del cookies[0]
    except nbd.Error as error:
        errors.append(error)


@on_nbd
def test_source_stays_connected_when_a_destination_starts(cluster, hosts):
    path, export_name = hosts.get_nbd_export()
    source = nbd.NBD()  # The id in `export_name` makes it a VM.
    source.set_export_name(export_name)
    source.connect_unix(path)
    stop_event, errors = threading.Event(), []
    thread = threading.Thread(target=write_blocks_and_sectors, args=(source, stop_event, errors))
    thread.start()
    try:
        for attempt in range(1, 11):
            destination, _ = hosts.start_destination("gateway1")
            destination.kill()
            assert not errors, (attempt, re.findall("ending the session.*",
                                                    cluster.read_log("gateway0")))
    finally:
        stop_event.set()
        thread.join()
