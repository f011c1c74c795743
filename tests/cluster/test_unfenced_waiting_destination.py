"""P7: a write of a resumed vhost-user source fences a destination whose write already waits."""

import time

import pytest

from harness.scripted_vm import BLOCKED_SECONDS
from test_vm_switchover import start_handover, submit_waiting_write

# QEMU 7.2 does not reconnect a disk that was resumed without its gateway.
pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"]),
              pytest.mark.parametrize("qemu_version", [10], indirect=True)]


def wait_for_completion(vm, request):
    """Returns whether `request` completes within 2 * BLOCKED_SECONDS."""
    deadline = time.monotonic() + 2 * BLOCKED_SECONDS
    while request not in vm.list_completions() and time.monotonic() < deadline:
        time.sleep(0.01)
    return request in vm.list_completions()


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_only_one_vm_writes_after_an_outage_of_the_source(cluster, hosts, qemu_version,
                                                          has_reconnected):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts)
    cluster.stop("gateway0")
    migrated_request = source.submit_write(1, "x")
    source.migrate_to(destination, uri)
    if has_reconnected:
        cluster.kill("gateway1")
    destination_request = destination.submit_write(0, "d")
    if has_reconnected:
        cluster.start("gateway1")
    destination.wait_for(destination_request)
    wait_for_completion(destination, migrated_request)

    source.execute("cont")
    source_request = source.submit_write(0, "s")
    cluster.start("gateway0")
    has_source_written = wait_for_completion(source, source_request)
    source.kill()
    assert not (has_source_written and wait_for_completion(destination, destination_request)), (
        f"both VMs wrote block 0, which holds '{destination.read(0)}'")


@pytest.mark.parametrize("migrates_again", [False, True])
def test_write_in_a_second_backlog_fences_the_destination(cluster, hosts, qemu_version,
                                                          migrates_again):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts, arguments=["-S"])
    cluster.stop("gateway0")
    migrated_request = source.submit_write(1, "x")
    source.migrate_to(destination, uri)
    cluster.start("gateway0")
    source.wait_for(migrated_request)
    destination_request = submit_waiting_write(hosts, destination, "d")

    cluster.stop("gateway0")
    source.execute("cont")
    source_request = source.submit_write(0, "s")
    if migrates_again:
        source.fill_memory()
        source.start_migration("exec:cat >/dev/null", bytes_per_second=1 << 16)
    cluster.start("gateway0")
    source.wait_for(source_request)
    source.kill()
    assert not wait_for_completion(destination, destination_request), (
        f"both VMs wrote block 0, which holds '{destination.read(0)}'")
