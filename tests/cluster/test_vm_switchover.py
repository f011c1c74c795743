"""Which VM writes after a migration, when the source and the destination both exist."""

import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE
from harness.scripted_vm import BLOCKED_SECONDS
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)

on_vhost_user = pytest.mark.parametrize("front_end", ["vhost-user"])


def start_recorded_destination(hosts, gateway="gateway1", arguments=()):
    destination, uri = hosts.start_destination(gateway, arguments)
    hosts.cluster.wait_until(lambda: hosts.volume.get_info()["destination"] == {
        "gateway": gateway, "process_id": destination.pid}, "the destination is recorded")
    return destination, uri


def start_handover(hosts, gateway="gateway1", arguments=()):
    hosts.run_volume("handover", "start", "--to", gateway)
    return start_recorded_destination(hosts, gateway, arguments)


def migrate_without_switchover(hosts):
    """Returns the source and the destination, which are both paused."""
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    source.execute("stop")
    source.migrate_to(destination, uri)
    return source, destination


def submit_waiting_write(hosts, destination, character):
    destination.execute("cont")
    request = destination.submit_write(0, character)
    hosts.cluster.wait_until(
        lambda: request in destination.list_completions()
        or "writes wait for the source" in hosts.cluster.run("status", check=False).stdout,
        "the write waits")
    assert request not in destination.list_completions()
    return request


def test_destination_does_not_write_after_an_unreported_resume_of_the_source(hosts):
    source, destination = migrate_without_switchover(hosts)
    source.execute("cont")
    source.write(0, "b")
    request = submit_waiting_write(hosts, destination, "x")
    hosts.restart_gateway("gateway0")
    destination.assert_blocked(request)
    source.write(1, "c")
    source.kill()
    hosts.wait_until_free()
    destination.assert_blocked(request)
    assert hosts.read_block(0, "--read-only") == "b"
    hosts.run_volume("handover", "end")
    assert hosts.read_block(0) == "b"


@pytest.mark.parametrize("step", ["source_exit", "takeover"])
def test_waiting_write_completes(hosts, step):
    source, destination = migrate_without_switchover(hosts)
    request = submit_waiting_write(hosts, destination, "b")
    assert destination.read(1) == "\0"
    if step == "takeover":
        hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    else:
        source.kill()
    destination.wait_for(request)
    hosts.run_volume("handover", "end")
    assert destination.read(0) == "b"


def test_source_continues_after_a_destination_with_a_waiting_write_is_stopped(hosts):
    source, destination = migrate_without_switchover(hosts)
    submit_waiting_write(hosts, destination, "x")
    destination.kill()
    hosts.run_volume("handover", "end")
    source.execute("cont")
    source.write(1, "b")
    assert source.read(0) == "a"


unseen_resume = pytest.mark.xfail(strict=True, raises=AssertionError,
                                  reason="nothing shows that the source wrote after the migration")


@pytest.mark.parametrize("front_end,sends_sigterm", [
    pytest.param("nbd", False, marks=unseen_resume),
    pytest.param("vhost-user", True, marks=unseen_resume)])
def test_destination_does_not_succeed_a_source_that_resumed_wrote_and_exited(hosts, sends_sigterm):
    source, destination = migrate_without_switchover(hosts)
    source.execute("cont")
    source.write(0, "b")
    if sends_sigterm:
        source.terminate_process()
    source.kill()
    destination.execute("cont")
    request = destination.submit_write(0, "x")
    for _ in range(10):  # A slow write must not count as blocked, since the xfail is strict.
        destination.assert_blocked(request)


@on_vhost_user
def test_destination_does_not_succeed_a_source_that_resumed_wrote_and_crashed(hosts, qemu_version):
    source, destination = migrate_without_switchover(hosts)
    source.execute("cont")
    source.write(0, "b")
    source.kill()
    hosts.cluster.wait_until(lambda: not hosts.volume.get_info()["destination"],
                             "the destination is promoted or fenced")
    destination.execute("cont")
    destination.assert_blocked(destination.submit_write(0, "x"))
    hosts.wait_until_free()
    hosts.run_volume("handover", "end")
    assert hosts.read_block(0) == "b"


@on_vhost_user
@pytest.mark.parametrize("is_paused", [False, True])
def test_resume_before_the_migration_fences_nothing(hosts, qemu_version, is_paused):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    source.execute("stop")
    source.execute("cont")
    source.write(0, "b")
    if is_paused:
        source.execute("stop")
    source.migrate_to(destination, uri)
    source.kill()
    destination.execute("cont")
    hosts.assert_request_completes(destination, destination.submit_write(1, "c"))
    assert destination.read(0) == "b"


@on_vhost_user
def test_source_that_arrived_by_a_migration_reports_its_switchover(hosts, qemu_version):
    first_source = hosts.start_owner("gateway1")
    source, uri = start_handover(hosts, "gateway0")
    first_source.migrate_to(source, uri)
    first_source.kill()
    hosts.run_volume("handover", "end")
    source.write(0, "b")
    destination, uri = start_handover(hosts)
    source.migrate_to(destination, uri)
    source.execute("cont")
    source.write(0, "c")
    source.kill()
    destination.assert_blocked(destination.submit_write(0, "x"))
    hosts.wait_until_free()
    assert hosts.read_block(0, "--read-only") == "c"
    hosts.run_volume("handover", "end")
    assert hosts.read_block(0) == "c"


@on_vhost_user
def test_switchover_before_the_destination_is_recorded_gives_one_writer(cluster, hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    cluster.pause("node0", "node1")
    destination, uri = hosts.start_destination("gateway1")
    source.migrate_to(destination, uri)
    cluster.resume("node0", "node1")
    cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "it is recorded")
    source.execute("cont")
    source.write(0, "b")
    destination.assert_blocked(destination.submit_write(0, "x"))
    assert source.read(0) == "b"


@on_vhost_user
def test_destination_is_recorded_after_its_gateway_restarts(cluster, hosts, qemu_version):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    cluster.pause("node0", "node1")  # The first gateway process cannot record the destination.
    destination, uri = hosts.start_destination("gateway1")
    cluster.kill("gateway1")
    cluster.resume("node0", "node1")
    cluster.start("gateway1")
    cluster.wait_until(lambda: hosts.volume.get_info()["destination"], "it is recorded")
    source.write(0, "b")
    source.migrate_to(destination, uri)
    destination.write(1, "c")
    assert destination.read(0) == "b"


@on_vhost_user
def test_retry_does_not_revive_the_first_destination(hosts, qemu_version):
    source = hosts.start_owner()
    source.fill_memory()
    old_destination, uri = start_handover(hosts)
    source.migrate_to(old_destination, uri)
    source.execute("cont")
    destination, uri = hosts.start_destination("gateway1")
    source.start_migration(uri, bytes_per_second=1 << 20)
    source.wait_for_migration("active")
    source.write(0, "b")
    source.execute("migrate-set-parameters", **{"max-bandwidth": 1 << 40})
    destination.wait_for_migration("completed")
    source.kill()
    old_destination.assert_blocked(old_destination.submit_write(0, "x"))
    assert destination.read(0) == "b"


@on_vhost_user
@pytest.mark.parametrize("qemu_version", [10], indirect=True)
def test_dirty_rate_measurement_is_no_switchover(cluster, hosts, qemu_version):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    source.execute("calc-dirty-rate", **{"calc-time": 1, "mode": "dirty-bitmap"})
    cluster.wait_until(lambda: source.execute("query-dirty-rate")["status"] == "measured",
                       "the measurement ends")
    source.write(0, "b")
    source.migrate_to(destination, uri)
    destination.write(1, "c")


@on_vhost_user
def test_paused_destination_has_no_queued_write_that_takes_the_volume(hosts, qemu_version):
    source = hosts.start_owner()
    source.fill_memory()
    destination, uri = start_handover(hosts, arguments=["-S"])
    source.start_migration(uri, bytes_per_second=1 << 20)
    source.wait_for_migration("active")
    time.sleep(1)  # The gateway stops polling the queue.
    request = source.submit_write(0, "b", sends_kick=False)
    source.execute("migrate-set-parameters", **{"max-bandwidth": 1 << 40})
    destination.wait_for_migration("completed")
    hosts.restart_gateway("gateway1")
    time.sleep(BLOCKED_SECONDS)
    hosts.wait_for_attachment("gateway0", source)
    assert request in destination.list_completions()
    destination.kill()
    source.execute("cont")
    source.write(1, "c")
    assert source.read(0) == "b"


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="QEMU starts the paused queue")
@on_vhost_user
@pytest.mark.parametrize("qemu_version", [10], indirect=True)
def test_paused_destination_runs_no_write_after_both_gateways_stop(cluster, hosts, qemu_version):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts, arguments=["-S"])
    cluster.stop("gateway0")
    request = source.submit_write(0, "b")
    source.migrate_to(destination, uri)
    hosts.restart_gateway("gateway1")
    time.sleep(BLOCKED_SECONDS)
    destination.assert_blocked(request)


def test_takeover_keeps_a_destination_that_has_just_got_the_volume(cluster, hosts):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    source.migrate_to(destination, uri)
    source.kill()
    destination.write(0, "b")
    result = cluster.run("volume", "takeover", hosts.volume.name, "--to", "gateway1", "--yes")
    assert f"VM process {destination.pid}" in result.stderr
    hosts.run_volume("handover", "end")
    destination.write(0, "c")
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    destination.assert_blocked(destination.submit_write(0, "x"))


def test_vm_that_boots_under_a_handover_excludes_plain_clients(hosts):
    with connect(hosts.get_uri("--gateway", "gateway0")) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    earlier_client = nbd.NBD()
    earlier_client.connect_uri(hosts.get_uri("--gateway", "gateway0"))
    hosts.run_volume("handover", "start", "--to", "gateway1")
    vm = hosts.start_vm("gateway1")
    assert vm.read(0) == "a"
    with pytest.raises(nbd.Error):
        earlier_client.pwrite(b"x" * BLOCK_SIZE, 0)
    assert hosts.is_plain_client_refused("--gateway", "gateway0")
    assert hosts.is_plain_client_refused("--gateway", "gateway0", "--read-only")
    hosts.run_volume("handover", "end")
    vm.write(1, "b")
    assert vm.read(0) == "a"


def test_destination_without_a_source_excludes_new_plain_clients(cluster, hosts):
    hosts.write_from_other_vm("a")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    hosts.start_destination("gateway1")
    cluster.wait_until(lambda: any(hosts.volume.get_info()[key] for key in
                                   ("attachment", "destination")), "the destination is recorded")
    assert hosts.is_plain_client_refused("--gateway", "gateway0")
