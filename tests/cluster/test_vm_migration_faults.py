"""Gateways and nodes fail during a migration. The migration completes, or its source runs on."""

import socket

import pytest

from harness.attachments import VmHosts, on_either_host, on_nbd, on_qemu_10, on_vhost_user
from harness.cluster import MIB, NODES
from harness.processes import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.cluster_options(gateways=2)


def complete_read_in_pre_copy(hosts, gateway="gateway1"):
    """Returns the source, the destination, and a read of "a" whose page was sent before it."""
    cluster, source = hosts.cluster, hosts.start_owner()
    source.fill_memory()
    destination, uri = hosts.start_destination(gateway)
    source.write(1, "b")
    cluster.pause(*NODES)  # Only the gateway writes the request's pages during pre-copy.
    request = source.submit_read(0)
    source.start_migration(uri, bytes_per_second=1 << 20)
    cluster.wait_until(
        lambda: source.execute("query-migrate").get("ram", {}).get("transferred", 0) > 1 << 20,
        "the request's pages have been sent")
    cluster.resume(*NODES)
    assert source.wait_for(request) == "a"
    return source, destination, request


def kill_gateway(hosts, vm, gateway="gateway0"):
    hosts.cluster.kill(gateway)
    if hosts.front_end == "vhost-user":
        hosts.cluster.wait_until(lambda: not vm.is_connected(), "QEMU has disconnected")


def start_gateway(hosts, vm, gateway="gateway0"):
    hosts.cluster.start(gateway)
    hosts.cluster.wait_until(vm.is_connected, "QEMU has reconnected")


def assert_source_runs_on(source, destination):
    source.set_bandwidth()
    source.wait_for_migration("failed")
    destination.assert_no_guest_has_arrived()
    destination.kill()
    wait_until(source.is_running, "the source runs")


def test_read_in_pre_copy_reaches_the_destination(hosts, qemu_version):
    source, destination, read = complete_read_in_pre_copy(hosts)
    source.complete_migration(destination)
    assert destination.wait_for(read) == "a"
    destination.write(2, "c")


@on_vhost_user
@pytest.mark.parametrize("qemu_version, steps", [
    (7, "start"), (10, "start"), (7, "start reset"), (7, "reset start"), (10, "reset start"),
    (10, "reset start driver"), (10, "pause start"), (10, "start kill start")],
    indirect=["qemu_version"])
def test_migration_with_lost_pages_fails_and_can_be_repeated(hosts, qemu_version, steps):
    source, destination, read = complete_read_in_pre_copy(hosts)
    actions = {"kill": lambda: kill_gateway(hosts, source), "reset": source.reset_device,
               "start": lambda: start_gateway(hosts, source), "driver": source.start_driver,
               "pause": lambda: source.execute("stop")}
    for step in ["kill", *steps.split()]:
        actions[step]()
    source.set_bandwidth()
    source.wait_for_migration("failed")
    destination.assert_no_guest_has_arrived()
    destination.kill()

    source.execute("cont")
    if "reset" in steps and "driver" not in steps:
        source.start_driver()
    assert source.get_buffer_character(read) == "a"
    source.write(1, "c")
    destination = hosts.migrate_vm(source)
    assert destination.get_buffer_character(read) == "a"
    destination.write(2, "d")
    assert [destination.read(0), destination.read(1)] == ["a", "c"]


@on_vhost_user
def test_reconnect_without_a_handshake_hides_no_lost_pages(cluster, hosts):
    """QEMU 7.2 reconnects without a message if it resets the device before it sees the close."""
    source, destination, _ = complete_read_in_pre_copy(hosts)
    with source.reset_device_after_suspension():
        cluster.kill("gateway0")
    start_gateway(hosts, source)
    assert_source_runs_on(source, destination)


@on_vhost_user
@on_qemu_10
def test_lost_pages_reach_no_nbd_disk(cluster, hosts, create_volume, directory, monkeypatch,
                                      qemu_version):
    second = VmHosts(cluster, create_volume("second", MIB), directory, "nbd")
    get_arguments = hosts.get_arguments
    monkeypatch.setattr(hosts, "get_arguments", lambda gateway, options: [
        *get_arguments(gateway, options), *second.get_node_arguments(gateway)[0]])
    node_name = second.get_node_arguments("gateway0")[1]
    source, destination, read = complete_read_in_pre_copy(hosts)
    kill_gateway(hosts, source)
    source.reset_device()
    start_gateway(hosts, source)
    assert_source_runs_on(source, destination)

    source.start_driver()  # Until then the gateway has not seen the queues stop.
    destination = hosts.migrate_vm(source)
    pattern = ord(destination.get_buffer_character(read))
    assert destination.run_qemu_io(node_name, f"write -q -P {pattern} 0 4k") == ""
    destination.kill()
    second.wait_until_free()
    assert second.read_block(0) == "a"


@on_vhost_user
@on_qemu_10
@pytest.mark.parametrize("has_driver", [True, False])
def test_migration_fails_while_the_gateway_of_its_source_is_down(cluster, hosts, qemu_version,
                                                                 has_driver):
    source, destination, _ = complete_read_in_pre_copy(hosts)
    cluster.kill(*NODES)
    writes = [source.submit_write(1, "c"), source.submit_write(2, "d")]
    source.wait_for(source.submit_flush())  # It overtakes them.
    kill_gateway(hosts, source)
    cluster.start(*NODES)
    writes.append(source.submit_write(3, "e"))
    if not has_driver:
        source.reset_device()
    assert_source_runs_on(source, destination)

    start_gateway(hosts, source)
    if has_driver:
        for request in writes:
            source.wait_for(request)
    else:
        source.start_driver()
    destination = hosts.migrate_vm(source)
    assert destination.read(0) == "a"
    if has_driver:
        assert [destination.read(block) for block in (1, 2, 3)] == ["c", "d", "e"]
    completions = destination.list_completions()
    assert sorted(completions) == list(range(len(completions)))


@on_vhost_user
@on_qemu_10
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/reset_in_outage_blocks_migration.md")
def test_guest_without_a_driver_migrates_after_an_outage(hosts, qemu_version):
    source = hosts.start_owner()
    kill_gateway(hosts, source)
    source.reset_device()
    start_gateway(hosts, source)
    destination = hosts.migrate_vm(source)
    destination.start_driver()
    assert destination.read(0) == "a"


@on_vhost_user
@pytest.mark.parametrize("is_cancelled_first", [False, True])
def test_guest_migrates_after_a_restart_in_a_cancelled_migration(hosts, qemu_version,
                                                                 is_cancelled_first):
    source, destination, read = complete_read_in_pre_copy(hosts)
    kill_gateway(hosts, source)
    if not is_cancelled_first:
        start_gateway(hosts, source)
    source.execute("migrate_cancel")
    source.wait_for_migration("cancelled")
    destination.kill()
    if is_cancelled_first:
        start_gateway(hosts, source)
    source.write(1, "c")
    destination = hosts.migrate_vm(source)
    assert destination.get_buffer_character(read) == "a"
    destination.write(0, "d")


@on_nbd
def test_nbd_migration_waits_for_the_requests_of_a_gateway_that_is_down(cluster, hosts):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination("gateway1")
    cluster.kill("gateway0")
    request = source.submit_write(0, "b")
    source.start_migration(uri)
    cluster.start("gateway0")
    destination.wait_for_migration("completed")
    destination.wait_for(request)
    assert destination.read(0) == "b"


@on_qemu_10
@on_either_host
@pytest.mark.parametrize("writer", ["source", "destination"])
@pytest.mark.parametrize("time_of_restart", ["before_migration", "before_write", "after_write"])
def test_first_writer_wins_across_a_gateway_restart(hosts, qemu_version, gateway, writer,
                                                    time_of_restart):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination(arguments=["-S"])
    winner, loser = (source, destination) if writer == "source" else (destination, source)

    def restart_gateway_at(current_time):
        if current_time == time_of_restart:
            vm = source if gateway == "gateway0" else destination
            kill_gateway(hosts, vm, gateway)
            start_gateway(hosts, vm, gateway)

    restart_gateway_at("before_migration")
    source.write(1, "b")
    source.migrate_to(destination, uri)
    restart_gateway_at("before_write")
    winner.execute("cont")
    winner.write(0, "c")
    restart_gateway_at("after_write")
    loser.execute("cont")
    hosts.assert_fenced(loser)
    assert [winner.read(0), winner.read(1)] == ["c", "b"]


@on_vhost_user
@on_qemu_10
def test_switchover_completes_the_available_requests(hosts, qemu_version):
    """Otherwise a paused destination whose gateway restarts would run them as a writer."""
    source, destination, _ = complete_read_in_pre_copy(hosts)
    hosts.run_volume("set", "--iops", "3")
    requests = [source.submit_write(block, "c", sends_kick=block < 10) for block in range(20)]
    source.complete_migration(destination)
    assert all(vm.has_succeeded(request) for vm in (source, destination) for request in requests)
    destination.execute("stop")
    kill_gateway(hosts, destination, "gateway1")
    start_gateway(hosts, destination, "gateway1")
    source.execute("cont")
    source.write(1, "d")
    assert source.read(19) == "c"


def start_migration_in_outage(cluster, hosts, outage):
    """Returns the source and the destination, once that has passed its token to the relay."""
    source = hosts.start_owner()
    destination, uri = hosts.start_destination(arguments=["-S"])
    if outage == "quorum":
        cluster.pause(*NODES)
    else:
        kill_gateway(hosts, destination, "gateway1")
    source.start_migration(uri)
    hosts.wait_for_token(destination)
    return source, destination


@on_qemu_10
@pytest.mark.parametrize("outage", ["quorum", "gateway"])
@pytest.mark.parametrize("has_other_writer", [False, True])
def test_switchover_waits_for_the_end_of_an_outage_at_the_destination(
        cluster, hosts, qemu_version, outage, has_other_writer):
    source, destination = start_migration_in_outage(cluster, hosts, outage)
    with destination.suspend_process():
        if outage == "quorum":
            cluster.kill("gateway1")
            cluster.resume(*NODES)
        if has_other_writer:
            source.kill()
            hosts.run_volume("detach", "--force")  # The destination's join may have been committed.
            hosts.write_from_other_vm("b")
        cluster.start("gateway1")
    if has_other_writer:
        assert "load of migration failed" in destination.wait_for_exit()
        assert hosts.read_block(0) == "b"
    elif source.wait_for_migration_end() == "completed":
        assert destination.pid in [
            holder["process_id"] for holder in hosts.volume.get_info()["holders"]]
        source.kill()
        destination.wait_for_migration("completed")
        destination.execute("cont")
        destination.write(1, "c")
        assert destination.read(0) == "a"
    else:  # On an overloaded machine, the outage outlasts the relay's timeout.
        assert "has not attached the guest's volumes" in cluster.read_log("relay1")
        wait_until(source.is_running, "the source runs")
        source.write(1, "c")


@on_nbd
def test_migration_fails_if_the_destination_cannot_hold_the_volume(cluster, hosts):
    source, destination = start_migration_in_outage(cluster, hosts, "gateway")
    source.wait_for_migration("failed")
    assert "has not attached the guest's volumes" in destination.wait_for_exit()
    wait_until(source.is_running, "the source runs")
    source.write(0, "b")


@on_vhost_user
def test_migration_fails_if_the_reply_of_the_source_gateway_is_lost(cluster, hosts):
    """That reply may have been the only refusal for a lost dirty log."""
    source = hosts.start_owner()
    destination, uri = hosts.start_destination()
    path = cluster.directory / "gateway0" / "relay" / "gateway.sock"
    moved_path = path.rename(path.with_name("moved.sock"))
    with socket.create_server(str(path), family=socket.AF_UNIX) as listener:
        listener.settimeout(TIMEOUT_SECONDS)
        source.start_migration(uri)
        with listener.accept()[0] as connection:
            assert connection.recv(64).startswith(b"save")
            moved_path.rename(path)
    assert_source_runs_on(source, destination)
    hosts.migrate_vm(source).write(0, "b")


@on_vhost_user
@on_qemu_10
def test_closed_socket_fences_no_guest(hosts, qemu_version):
    source = hosts.start_owner()
    destination, uri = hosts.start_destination()
    source.execute("stop")
    source.execute("cont")
    source.write(0, "b")
    source.execute("yank", instances=[{"type": "chardev", "id": f"walbd-{hosts.volume.name}"}])
    source.start_migration(uri)
    has_migrated = source.wait_for_migration_end() == "completed"
    survivor, other_vm = (destination, source) if has_migrated else (source, destination)
    other_vm.kill()
    survivor.write(1, "c")
    assert survivor.read(0) == "b"


def test_takeover_after_the_crash_of_the_source_host_keeps_the_destination(cluster, hosts):
    source = hosts.start_owner()
    destination = hosts.migrate_vm(source)
    cluster.kill("gateway0")
    source.kill()
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    assert destination.read(0) == "a"
    destination.write(0, "b")
    hosts.wait_for_attachment("gateway1", destination)


def test_destination_needs_no_command_after_the_crash_of_the_source_host(cluster, hosts):
    source = hosts.start_owner()
    destination = hosts.migrate_vm(source)
    cluster.kill("gateway0")
    source.kill()
    destination.write(0, "b")
    cluster.start("gateway0")
    destination.reset_device()
    destination.start_driver()
    hosts.restart_gateway("gateway1")
    assert destination.read(0) == "b"


@on_nbd
def test_relay_answers_for_an_absent_gateway(cluster, hosts, qemu_version):
    """QEMU does not flush a read-only disk, so it asks for the token during the outage."""
    hosts.write_from_other_vm("a")
    source = hosts.start_reader()
    cluster.kill("gateway0")
    assert hosts.migrate_vm(source, options=["--read-only"]).read(0) == "a"
