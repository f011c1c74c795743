"""P7 during a live migration. test_migration.py migrates a Linux guest under load."""

import re
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE, NODES
from harness.scripted_vm import BLOCKED_SECONDS, get_start_error
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)

on_vhost_user = pytest.mark.parametrize("front_end", ["vhost-user"])


def resume_vm(cluster, gateway, vm, restarts_gateway):
    if restarts_gateway:
        cluster.stop(gateway)
        cluster.start(gateway)
        time.sleep(BLOCKED_SECONDS)  # QEMU 7.2 must reconnect before the guest resumes.
    vm.execute("cont")


def assert_resumed_destination_waits(hosts, destination):
    """Another client has written "b" since the migration."""
    destination.execute("cont")
    destination.assert_blocked(destination.submit_write(0, "x"))
    assert "handover start" in hosts.wait_until_waiting(destination)
    assert hosts.read_block(0) == "b"


def save_vm(hosts, vm, directory):
    vm.start_migration(f"exec:cat >{directory}/state")
    vm.wait_for_migration("completed")
    vm.kill()
    hosts.wait_until_free()


def restore_vm(hosts, directory, gateway="gateway0"):
    vm = hosts.start_vm(gateway, arguments=["-incoming", f"exec:cat {directory}/state"])
    vm.wait_for_migration("completed")
    return vm


def migrate_again_as_the_refusal_says(hosts, waiting_vm):
    """Returns the new destination on gateway1."""
    command = re.search(r"`walbd (volume handover start .*)`", hosts.wait_until_waiting(waiting_vm))
    hosts.cluster.run(*command[1].split())
    destination, uri = hosts.start_destination("gateway1")
    waiting_vm.migrate_to(destination, uri)
    return destination


def start_recorded_destination(cluster, hosts):
    destination, uri = hosts.start_destination("gateway1")
    cluster.wait_until(lambda: hosts.volume.get_info()["destination"] == {
        "gateway": "gateway1", "process_id": destination.pid}, "the destination is recorded")
    return destination, uri


@pytest.mark.parametrize("gateway", ["gateway0", "gateway1"])
def test_attachment_moves_at_the_destinations_first_write(hosts, gateway):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", gateway)
    destination, uri = hosts.start_destination(gateway)
    source.write(0, "b")
    source.migrate_to(destination, uri)
    assert destination.read(0) == "b"
    hosts.wait_for_attachment("gateway0", source)
    hosts.write_after_migration(destination, 0, "c", lambda: hosts.confirm_nbd_migration(gateway))
    hosts.wait_for_attachment(gateway, destination)

    source.execute("cont")
    request = source.submit_write(0, "x")
    assert "stop the VM" in hosts.wait_until_waiting(source)
    destination.kill()
    hosts.run_volume("handover", "end")
    source.assert_blocked(request)
    assert hosts.read_block(0) == "c"


def test_source_resumes_until_the_destination_has_written(hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    assert destination.read(0) == "a"
    source.execute("cont")
    hosts.run_volume("handover", "end")
    source.write(0, "b")
    source.kill()
    hosts.wait_until_free()
    destination.assert_blocked(destination.submit_write(0, "x"))
    assert hosts.read_block(0) == "b"


@on_vhost_user
@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_write_of_a_resumed_source_fences_the_destination(cluster, hosts, qemu_version,
                                                          restarts_gateway):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = start_recorded_destination(cluster, hosts)
    source.migrate_to(destination, uri)
    assert destination.read(0) == "a"
    resume_vm(cluster, "gateway0", source, restarts_gateway)
    source.write(0, "b")
    request = destination.submit_write(0, "x")
    assert "stop the VM" in hosts.wait_until_waiting(destination)
    assert source.read(0) == "b"

    next_destination, uri = start_recorded_destination(cluster, hosts)
    source.migrate_to(next_destination, uri)
    next_destination.write(1, "c")
    assert next_destination.read(0) == "b"
    assert request not in destination.list_completions()


@on_vhost_user
@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_write_after_a_pause_during_pre_copy_fences_nothing(cluster, hosts, qemu_version,
                                                            restarts_gateway):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = start_recorded_destination(cluster, hosts)
    source.execute("migrate-set-parameters", **{"downtime-limit": 0})  # It never converges.
    source.start_migration(uri, bytes_per_second=1000)
    source.wait_for_migration("active")
    source.execute("stop")
    assert hosts.read_block(0, "--live") == "a"
    if restarts_gateway:
        hosts.restart_gateway()
        hosts.wait_for_attachment("gateway0", source)
    source.execute("cont")
    assert source.execute("query-migrate")["status"] == "active"
    source.write(0, "b")
    source.execute("migrate-set-parameters", **{"max-bandwidth": 1 << 40, "downtime-limit": 300})
    destination.wait_for_migration("completed")
    destination.write(1, "c")
    assert destination.read(0) == "b"


def test_paused_vm_keeps_its_volume_in_a_migration(hosts, qemu_version):
    source = hosts.start_owner()
    source.execute("stop")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    source.kill()
    hosts.wait_for_attachment("gateway1", destination)
    hosts.run_volume("handover", "end")
    hosts.assert_second_vm_is_refused("gateway0", f"VM process {destination.pid}")
    hosts.assert_deletion_is_refused(destination)
    destination.execute("cont")
    assert destination.read(0) == "a"


@on_vhost_user
def test_destination_that_started_before_the_handover_does_not_use_it(cluster, hosts):
    source = hosts.start_owner()
    source.execute("stop")
    old_destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(old_destination, uri)
    source.execute("cont")
    source.write(0, "b")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    old_destination.execute("cont")
    old_destination.assert_blocked(old_destination.submit_write(0, "x"))
    destination, uri = start_recorded_destination(cluster, hosts)
    source.migrate_to(destination, uri)
    assert destination.read(0) == "b"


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


@on_vhost_user
def test_requests_in_flight_migrate_while_the_sources_gateway_is_down(cluster, hosts, qemu_version):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    source.write(0, "b")
    cluster.kill(*NODES)
    writes = [source.submit_write(1, "c"), source.submit_write(2, "d")]
    source.wait_for(source.submit_flush())  # It overtakes them.
    cluster.kill("gateway0")
    cluster.start(*NODES)
    writes.append(source.submit_write(3, "e"))
    source.migrate_to(destination, uri)
    for request in writes:
        destination.wait_for(request)
    assert [destination.read(block) for block in range(4)] == ["b", "c", "d", "e"]
    completions = destination.list_completions()
    assert sorted(completions) == list(range(len(completions)))


@pytest.mark.parametrize("front_end", ["nbd"])
def test_nbd_migration_waits_for_the_requests_of_a_gateway_that_is_down(cluster, hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination, uri = hosts.start_destination("gateway1")
    cluster.kill("gateway0")
    request = source.submit_write(0, "b")
    source.start_migration(uri)
    cluster.start("gateway0")
    destination.wait_for_migration("completed")
    destination.wait_for(request)
    assert destination.read(0) == "b"


@on_vhost_user
def test_destination_without_a_handover_waits_for_one(hosts):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    request = destination.submit_write(0, "b")
    hosts.wait_until_waiting(destination)
    source.kill()  # It may have run on, so the destination's caches may be outdated.
    hosts.wait_until_free()
    destination.assert_blocked(request)
    migrate_again_as_the_refusal_says(hosts, destination).wait_for(request)


@on_vhost_user
@pytest.mark.parametrize("restarts_gateway", [False, True])
def test_paused_destination_without_a_handover_waits_for_one(cluster, hosts, restarts_gateway):
    source = hosts.start_owner()
    source.execute("stop")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    source.kill()
    hosts.wait_until_free()
    other_vm = hosts.start_vm()
    other_vm.write(0, "b")
    other_vm.kill()
    hosts.wait_until_free()
    resume_vm(cluster, "gateway1", destination, restarts_gateway)
    request = destination.submit_write(0, "c")
    assert "handover start" in hosts.wait_until_waiting(destination)
    assert "handover start" in cluster.run("status", check=False).stdout
    assert hosts.read_block(0) == "b"
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination.assert_blocked(request)


@on_vhost_user
def test_paused_destination_that_could_not_read_the_record_waits_for_a_handover(cluster, hosts):
    source = hosts.start_owner()
    source.execute("stop")
    cluster.kill("node0", "node1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    source.kill()
    cluster.start("node0", "node1")
    hosts.wait_until_free()
    other_vm = hosts.start_vm()
    other_vm.write(0, "b")
    other_vm.kill()
    hosts.wait_until_free()
    destination.execute("cont")
    destination.submit_write(0, "c")
    assert "handover start" in hosts.wait_until_waiting(destination)
    assert hosts.read_block(0) == "b"


@on_vhost_user
@pytest.mark.parametrize("has_id", [True, False], ids=["id", "name_only"])
@pytest.mark.parametrize("is_destination_first", [False, True])
def test_paused_vm_that_migrates_while_etcd_is_down_waits_for_a_handover(cluster, hosts, has_id,
                                                                         is_destination_first):
    hosts.has_id = has_id
    source = None if is_destination_first else hosts.start_owner()
    destination, uri = hosts.start_destination("gateway1")
    source = source or hosts.start_owner()
    cluster.kill("etcd0")
    source.execute("stop")
    source.migrate_to(destination, uri)
    source.kill()
    cluster.pause("gateway1")  # It reaches etcd again only after the next VM has exited.
    cluster.start("etcd0")
    hosts.write_from_other_vm("b")
    cluster.resume("gateway1")
    assert_resumed_destination_waits(hosts, destination)


@on_vhost_user
def test_paused_vm_that_migrates_while_its_new_gateway_is_down_waits_for_a_handover(cluster, hosts):
    destination, uri = hosts.start_destination("gateway1")
    cluster.kill("gateway1")
    source = hosts.start_owner()
    source.execute("stop")
    source.migrate_to(destination, uri)
    source.kill()
    hosts.write_from_other_vm("b")
    cluster.start("gateway1")
    time.sleep(BLOCKED_SECONDS)  # QEMU 7.2 must reconnect before the guest resumes.
    assert_resumed_destination_waits(hosts, destination)


@on_vhost_user
def test_paused_restored_vm_does_not_resume_after_another_writer(hosts, directory):
    vm = hosts.start_owner()
    vm.execute("stop")
    save_vm(hosts, vm, directory)
    restored = restore_vm(hosts, directory)
    with connect(hosts.get_uri()) as handle:
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    assert_resumed_destination_waits(hosts, restored)


@on_vhost_user
def test_paused_restored_vm_misses_no_write_of_a_connected_plain_client(hosts, directory):
    vm = hosts.start_owner()
    vm.execute("stop")
    save_vm(hosts, vm, directory)
    with connect(hosts.get_uri()) as handle:
        restored = restore_vm(hosts, directory)
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    hosts.wait_until_free()
    assert_resumed_destination_waits(hosts, restored)


@on_vhost_user
def test_restore_under_a_handover_fences_a_connected_plain_client(hosts, directory):
    vm = hosts.start_owner()
    vm.execute("stop")
    save_vm(hosts, vm, directory)
    handle = nbd.NBD()
    handle.connect_uri(hosts.get_uri("--gateway", "gateway0"))
    hosts.run_volume("handover", "start", "--to", "gateway1")
    restored = restore_vm(hosts, directory, "gateway1")
    hosts.cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "it is recorded")
    with pytest.raises(nbd.Error):
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    restored.execute("cont")
    assert restored.read(0) == "a"
    hosts.run_volume("handover", "end")
    hosts.wait_for_attachment("gateway1", restored)


def test_failed_restore_is_retried_under_the_same_handover(cluster, hosts, directory):
    save_vm(hosts, hosts.start_owner(), directory)
    hosts.run_volume("handover", "start", "--to", "gateway1")
    failed_vm, _ = hosts.start_destination("gateway1")
    cluster.wait_until(lambda: any(hosts.volume.get_info()[key] for key in
                                   ("attachment", "destination")), "it is recorded")
    failed_vm.kill()
    restored = restore_vm(hosts, directory, "gateway1")
    request = restored.submit_read(0)
    assert restored.wait_for(request) == "a"
    hosts.run_volume("handover", "end")
    hosts.wait_for_attachment("gateway1", restored)


def test_handover_does_not_start_beside_the_destination_of_a_dead_host(cluster, hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    start_recorded_destination(cluster, hosts)
    cluster.kill("gateway1")
    hosts.run_volume("handover", "end")
    result = cluster.run("volume", "handover", "start", hosts.volume.name, "--to", "gateway0",
                         check=False)
    assert result.returncode != 0
    cluster.run(*re.search(r"`walbd (volume detach .*)`", result.stderr)[1].split())
    hosts.run_volume("handover", "start", "--to", "gateway0")
    destination, uri = hosts.start_destination("gateway0")
    assert source.read(0) == "a"
    source.migrate_to(destination, uri)
    source.kill()
    destination.write(0, "b")
    cluster.start("gateway1")


@on_vhost_user
@pytest.mark.parametrize("cause", ["detach", "takeover", "open_takeover", "migration"])
def test_fenced_vm_does_not_return_by_a_migration(hosts, qemu_version, cause):
    source = hosts.start_owner()
    if cause == "migration":
        hosts.run_volume("handover", "start", "--to", "gateway1")
        other_vm, uri = hosts.start_destination("gateway1")
        source.migrate_to(other_vm, uri)
    else:
        hosts.run_volume(*(["detach", "--force"] if cause == "detach" else
                           ["takeover", "--to", "gateway1", "--yes"]))
        other_vm = hosts.start_vm("gateway1")
    other_vm.write(0, "b")
    other_vm.kill()
    hosts.wait_until_free()
    if cause != "open_takeover":
        hosts.run_volume("handover", "end")
    source.execute("cont")
    request = source.submit_write(0, "x")
    hosts.wait_until_waiting(source)
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    destination.assert_blocked(request, destination.submit_read(0))
    assert hosts.start_vm("gateway1").read(0) == "b"


@on_vhost_user
@pytest.mark.parametrize("command", ["takeover", "handover", "completed_handover"])
def test_leftover_destination_does_not_use_a_command_for_another_vm(hosts, command):
    source = hosts.start_owner()
    old_destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(old_destination, uri)
    request = old_destination.submit_write(0, "x")
    source.kill()
    hosts.wait_until_free()
    owner = hosts.start_vm()
    owner.write(0, "b")
    if command == "takeover":
        hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    else:
        hosts.run_volume("handover", "start", "--to", "gateway1")
    if command == "completed_handover":
        destination, uri = hosts.start_destination("gateway1")
        owner.migrate_to(destination, uri)
        destination.write(1, "c")
        destination.kill()
    owner.kill()
    hosts.wait_until_free()
    old_destination.assert_blocked(request)
    assert hosts.start_vm("gateway1").read(0) == "b"


@on_vhost_user
def test_destination_of_one_vm_does_not_use_the_handover_of_another(hosts):
    source = hosts.start_owner()
    old_destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(old_destination, uri)
    request = old_destination.submit_write(0, "x")
    source.kill()
    hosts.wait_until_free()
    owner = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    old_destination.assert_blocked(request)
    destination, uri = hosts.start_destination("gateway1")
    owner.migrate_to(destination, uri)
    destination.write(0, "b")


@pytest.mark.parametrize("gateway", ["gateway0", "gateway1"])
def test_vm_that_boots_under_an_open_handover_is_no_destination(hosts, qemu_version, gateway):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", gateway)
    hosts.assert_second_vm_is_refused(gateway, f"VM process {source.pid}")
    source.write(0, "b")
    destination, uri = hosts.start_destination(gateway)
    source.migrate_to(destination, uri)
    hosts.write_after_migration(destination, 1, "c", source.kill)
    assert destination.read(0) == "b"
    hosts.wait_for_attachment(gateway, destination)


@on_vhost_user
def test_vm_that_was_started_by_mistake_gets_the_volume_by_a_takeover_but_no_handover(hosts):
    source = hosts.start_owner()
    waiting_vm = hosts.start_vm("gateway1")
    request = waiting_vm.submit_write(0, "b")
    hosts.wait_until_waiting(waiting_vm)
    hosts.run_volume("handover", "start", "--to", "gateway1")
    waiting_vm.assert_blocked(request)
    assert source.read(0) == "a"
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    waiting_vm.wait_for(request)


@pytest.mark.parametrize("front_end", ["nbd"])
def test_saved_nbd_vm_is_not_restored_without_a_handover(hosts, directory):
    save_vm(hosts, hosts.start_owner(), directory)
    hosts.write_from_other_vm("b")
    assert "handover start" in get_start_error(
        [*hosts.get_arguments(), "-incoming", f"exec:cat {directory}/state"])


@pytest.mark.parametrize("gateway", ["gateway0", "gateway1"])
def test_saved_vm_is_restored_under_a_handover(cluster, hosts, directory, qemu_version, gateway):
    vm = hosts.start_owner()
    for previous_character, character in ["ab", "bc"]:
        save_vm(hosts, vm, directory)
        if character == "c":
            result = cluster.run("volume", "handover", "start", hosts.volume.name, "--to", gateway,
                                 check=False)
            assert result.returncode != 0 and "end it first" in result.stderr
            hosts.run_volume("handover", "end")
        hosts.run_volume("handover", "start", "--to", gateway)
        vm = restore_vm(hosts, directory, gateway)
        assert vm.read(0) == previous_character
        vm.write(0, character)
    hosts.run_volume("handover", "end")
    hosts.wait_for_attachment(gateway, vm)


@pytest.mark.parametrize("front_end", ["nbd"])
def test_migrated_vm_plugs_its_disk_again_after_a_refusal(hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway0")
    vm, uri = hosts.start_destination("gateway0")
    source.migrate_to(vm, uri)
    source.kill()
    vm.write(0, "b")
    hosts.run_volume("handover", "end")
    vm.unplug()
    hosts.wait_until_free()
    other_vm = hosts.start_owner()
    assert "Denied" in vm.add_nbd_node("refused", *hosts.get_nbd_export())
    other_vm.kill()
    hosts.wait_until_free()
    assert vm.add_nbd_node("accepted", *hosts.get_nbd_export()) is None
