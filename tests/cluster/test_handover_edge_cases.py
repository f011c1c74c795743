"""Handovers of read-only and refused VMs, and one handover that follows another."""

import threading
import time

import pytest

from harness.known_issues import parametrize_trigger
from harness.scripted_vm import BLOCKED_SECONDS
from test_read_only_vm_lifecycle import assert_read_completes
from test_vm_pre_copy import complete_migration, stop_gateway_after_read_in_pre_copy

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]


def migrate_under_handover(hosts, directory, source, gateway, options=()):
    """Returns the destination. `source` has not exited, and the handover is open."""
    hosts.run_volume("handover", "start", "--to", gateway)
    uri = f"unix:{directory}/migration-{source.pid}"
    destination = hosts.start_vm(gateway, options, ["-incoming", uri])
    source.migrate_to(destination, uri)
    return destination


@parametrize_trigger("is_set_writable", "the destination's registration stops the source's session")
def test_read_only_source_reads_beside_its_destination(cluster, hosts, is_set_writable):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    source = hosts.start_vm()
    assert source.read(0) == "a"
    if is_set_writable:
        hosts.run_volume("set", "--writable")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    hosts.start_destination("gateway1")
    time.sleep(BLOCKED_SECONDS)  # The destination opens the volume.
    assert_read_completes(cluster, hosts, source)


@parametrize_trigger("is_release_pending", "`handover start` does not wait for the release")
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
        hosts.run_volume("handover", "start", "--to", "gateway0")
    finally:
        resume_timer.join()


@parametrize_trigger("resets_device", "the new ring lacks the flag for lost pages")
def test_guest_with_lost_pages_stays_refused_after_a_migration(cluster, hosts, directory,
                                                               resets_device):
    source, refused_vm, _ = stop_gateway_after_read_in_pre_copy(cluster, hosts)
    complete_migration(source, refused_vm)
    assert "guest memory may lack data" in hosts.wait_until_waiting(refused_vm)
    source.kill()
    cluster.start("gateway0")
    cluster.wait_until(lambda: hosts.volume.get_info()["destination"] is None,
                       "the source's attachment has ended")
    hosts.run_volume("handover", "end")
    if resets_device:
        refused_vm.reset_device()
        refused_vm.start_driver()
    destination = migrate_under_handover(hosts, directory, refused_vm, "gateway0")
    refused_vm.kill()
    destination.assert_blocked(destination.submit_write(0, "x"))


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


@parametrize_trigger("is_read_only", "the session of read-only VMs names no VM")
def test_live_disk_reads_beside_a_vm(cluster, hosts, is_read_only):
    hosts.write_from_other_vm("a")
    assert hosts.start_vm(options=["--read-only"] if is_read_only else []).read(0) == "a"
    live_vm = hosts.start_vm(options=["--live"])
    request = live_vm.submit_read(0)
    cluster.wait_until(
        lambda: request in live_vm.list_completions()
        or "a --live disk needs" in cluster.read_log("gateway0"),
        "the read completes or the disk is refused")
    assert request in live_vm.list_completions()
