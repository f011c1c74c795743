"""Handovers of read-only and refused VMs, and one handover that follows another."""

import threading
import time

import pytest

from harness.known_issues import parametrize_trigger
from harness.scripted_vm import BLOCKED_SECONDS
from test_read_only_vm_lifecycle import assert_read_completes
from test_unstarted_read_only_disk import is_connected
from test_vm_pre_copy import complete_migration, stop_gateway_after_read_in_pre_copy

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]

RELEASE_TIMEOUT_SECONDS = 2  # kReleaseTimeout in attachment_admin.cc.
UNSYNCED_LOG_FLAG = 0x8000  # kUsedFlagUnsyncedLog in dirty_log_group.h.


def migrate_under_handover(hosts, directory, source, gateway, options=()):
    """Returns the destination. `source` has not exited, and the handover is open."""
    hosts.run_volume("handover", "start", "--to", gateway)
    uri = f"unix:{directory}/migration-{source.pid}"
    destination = hosts.start_vm(gateway, options, ["-incoming", uri])
    source.migrate_to(destination, uri)
    return destination


@pytest.mark.parametrize("is_set_writable", [False, True])
def test_read_only_source_reads_beside_its_destination(cluster, hosts, directory, is_set_writable):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    source = hosts.start_vm()
    assert source.read(0) == "a"
    if is_set_writable:
        hosts.run_volume("set", "--writable")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    uri = f"unix:{directory}/migration"
    destination = hosts.start_vm("gateway1", (), ["-incoming", uri])
    time.sleep(BLOCKED_SECONDS)  # The destination opens the volume.
    assert_read_completes(cluster, hosts, source)
    source.migrate_to(destination, uri)
    assert destination.read(0) == "a"
    source.kill()
    hosts.run_volume("handover", "end")
    cluster.wait_until(lambda: hosts.volume.get_info()["owner"] == "gateway1",
                       "gateway1 owns the volume")
    assert destination.read(0) == "a"


@pytest.mark.parametrize("is_release_pending", [False, True])
def test_handover_starts_after_the_source_has_exited(cluster, hosts, directory, is_release_pending):
    source = hosts.start_owner()
    destination = migrate_under_handover(hosts, directory, source, "gateway1")
    assert destination.read(0) == "a"
    hosts.run_volume("handover", "end")
    cluster.pause("gateway0")  # Delays the release by 1 s, which `handover end` would tolerate.
    source.kill()
    resume_timer = threading.Timer(1, cluster.resume, ["gateway0"])
    resume_timer.start()
    try:
        if not is_release_pending:
            hosts.wait_for_attachment("gateway1", destination)
        start_time = time.monotonic()
        try:
            hosts.run_volume("handover", "start", "--to", "gateway0")
        except AssertionError:
            # On a loaded machine, the release can outlast the command's timeout.
            if not is_release_pending or time.monotonic() < start_time + RELEASE_TIMEOUT_SECONDS:
                raise
            hosts.wait_for_attachment("gateway1", destination)
            hosts.run_volume("handover", "start", "--to", "gateway0")
    finally:
        resume_timer.join()


def start_vm_with_lost_pages(cluster, hosts):
    """Returns the source, and its destination once that cannot migrate."""
    source, refused_vm, _ = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    complete_migration(source, refused_vm)
    assert "guest memory may lack data" in hosts.wait_until_waiting(refused_vm)
    cluster.wait_until(lambda: is_migration_blocked(refused_vm), "QEMU refuses to migrate")
    return source, refused_vm


def is_migration_blocked(vm):
    return bool(vm.execute("query-migrate").get("blocked-reasons"))


def test_guest_with_lost_pages_cannot_migrate_after_a_reset(cluster, hosts, qemu_version):
    _, refused_vm = start_vm_with_lost_pages(cluster, hosts)
    refused_vm.reset_device()
    assert is_migration_blocked(refused_vm)


# QEMU 10 permits the migration again when it loses the gateway.
@pytest.mark.parametrize("qemu_version", [10], indirect=True)
@pytest.mark.parametrize("steps", [
    (), ("reset", "start_driver"), ("reset", "restart_gateway", "start_driver"),
    pytest.param(("reset",), marks=pytest.mark.xfail(
        raises=AssertionError, strict=False, reason="the guest has no ring for the flag"))],
    ids=lambda steps: "-".join(steps) or "control")
def test_guest_with_lost_pages_stays_refused_after_a_migration(cluster, hosts, directory, steps,
                                                               qemu_version):
    source, refused_vm = start_vm_with_lost_pages(cluster, hosts)
    source.kill()
    cluster.start("gateway0")
    cluster.wait_until(lambda: hosts.volume.get_info()["destination"] is None,
                       "the source's attachment has ended")
    hosts.run_volume("handover", "end")
    if "reset" in steps:
        refused_vm.reset_device()
    if "restart_gateway" in steps:
        cluster.kill("gateway1")
        cluster.wait_until(lambda: not is_connected(refused_vm), "QEMU has disconnected")
        cluster.start("gateway1")
        cluster.wait_until(lambda: is_connected(refused_vm), "QEMU has reconnected")
    if "start_driver" in steps:
        refused_vm.start_driver()
        cluster.wait_until(lambda: refused_vm.get_used_ring_flags() & UNSYNCED_LOG_FLAG,
                           "the new ring has the flag")
    cluster.kill("gateway1")
    cluster.wait_until(lambda: not is_migration_blocked(refused_vm), "QEMU has disconnected")
    destination = migrate_under_handover(hosts, directory, refused_vm, "gateway0")
    refused_vm.kill()
    cluster.start("gateway1")
    if steps == ("reset",):
        destination.start_driver()
    destination.assert_blocked(destination.submit_write(0, "x"))
    assert "guest memory may lack data" in hosts.wait_until_waiting(destination)


@parametrize_trigger("is_in_standby", "a standby has no claim")
def test_migrated_read_only_vm_excludes_a_writer(cluster, hosts, directory, is_in_standby):
    hosts.write_from_other_vm("a")
    source, second_vm = (hosts.start_vm(options=["--read-only"]) for _ in range(2))
    assert source.read(0) == second_vm.read(0) == "a"
    destination = migrate_under_handover(hosts, directory, source, "gateway1", ["--read-only"])
    source.kill()
    assert destination.read(0) == "a"
    hosts.run_volume("handover", "end")
    time.sleep(BLOCKED_SECONDS)  # gateway1 notices the end of the handover.
    second_vm.kill()
    if not is_in_standby:
        cluster.wait_until(lambda: hosts.volume.get_info()["owner"] == "gateway1",
                           "gateway1 owns the volume")
    assert hosts.is_plain_client_refused("--gateway", "gateway0")
    assert_read_completes(cluster, hosts, destination)


@pytest.mark.parametrize("is_read_only", [False, True])
def test_live_disk_reads_beside_a_vm(cluster, hosts, is_read_only):
    hosts.write_from_other_vm("a")
    observed_vm = hosts.start_vm(options=["--read-only"] if is_read_only else [])
    assert observed_vm.read(0) == "a"
    live_vm = hosts.start_vm(options=["--live"])
    request = live_vm.submit_read(0)
    cluster.wait_until(
        lambda: request in live_vm.list_completions()
        or "a --live disk needs" in cluster.read_log("gateway0"),
        "the read completes or the disk is refused")
    assert request in live_vm.list_completions()
    observed_vm.kill()
    hosts.wait_until_free()
    time.sleep(BLOCKED_SECONDS)  # QEMU reconnects the `--live` disk.
    assert_read_completes(cluster, hosts, hosts.start_vm())
    assert live_vm.read(0) == "a"
