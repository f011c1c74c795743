"""Post-copy migrations, in which the destination's guest runs before its memory has arrived."""

import os
import signal
from pathlib import Path

import pytest

from harness.attachments import on_nbd, on_qemu_10, on_vhost_user
from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.processes import run_command, wait_until
from harness.scripted_vm import get_start_error, get_vm_arguments

pytestmark = pytest.mark.cluster_options(gateways=2)

# At the limited bandwidth, these pages of `fill_memory` arrive after minutes.
WRITE_BUFFER, READ_BUFFER = 140 * MIB, 150 * MIB


class LostGuestError(Exception):
    """The destination has exited, and QEMU does not let the source resume."""


class PausedMigrationError(Exception):
    """The destination has stopped receiving pages."""


class UnheldVolumeError(Exception):
    """The volume of a running guest has no holder."""


MAY_PAUSE = pytest.mark.xfail(strict=False, raises=PausedMigrationError,
                              reason="journal/bugs/gateway_crash_pauses_post_copy.md")
LOSES_GUEST = pytest.mark.xfail(strict=True, raises=LostGuestError,
                                reason="journal/bugs/post_copy_switchover_loses_guest.md")


def start_vms(hosts, destination_arguments=()):
    """Returns a source that has filled its memory, and a destination."""
    source = hosts.start_owner()
    source.fill_memory()
    return source, hosts.start_vm("gateway1",
                                  arguments=["-incoming", "defer", *destination_arguments])


def enable_post_copy(source, destination):
    try:
        source.set_capability("postcopy-ram")
        destination.set_capability("postcopy-ram")
    except AssertionError as error:
        if "userfaultfd not available" not in f"{error} {destination.read_errors()}".lower():
            raise
        pytest.skip("QEMU may not create a userfaultfd")


def start_migration(hosts, source, destination):
    uri = hosts.create_migration_uri()
    destination.execute("migrate-incoming", uri=uri)
    source.execute("migrate-set-parameters", **{"max-postcopy-bandwidth": MIB // 4})
    source.start_migration(uri, MIB // 4)
    source.wait_for_migration("active")
    destination.wait_for_migration("active")


def start_pre_copy_phase(hosts):
    source, destination = start_vms(hosts)
    enable_post_copy(source, destination)
    start_migration(hosts, source, destination)
    return source, destination


def start_post_copy_phase(source, destination):
    source.execute("migrate-start-postcopy")
    wait_until(destination.is_running, "the guest runs")


def complete_post_copy(source, destination):
    source.execute("migrate-set-parameters", **{"max-postcopy-bandwidth": 1 << 40})
    source.complete_migration(destination)


def submit_requests_for_missing_pages(destination):
    return [destination.submit_write_from(2, WRITE_BUFFER),
            destination.submit_read_into(0, READ_BUFFER)]


def assert_requests_used_arrived_pages(destination, requests):
    for request in requests:
        destination.wait_for(request)
    assert destination.read(2) == "U"
    assert [destination.read_character(address)
            for address in (WRITE_BUFFER, READ_BUFFER, READ_BUFFER + BLOCK_SIZE)] == ["U", "a", "U"]


def punch_hole(vm, address):
    """Frees one page of the guest's memory, as a balloon does."""
    path = next(path for path in Path(f"/proc/{vm.pid}/fd").iterdir()
                if "memory-backend-memfd" in os.readlink(path))
    run_command("fallocate", "--punch-hole", "--offset", address, "--length", BLOCK_SIZE, path)


def assert_read_into_hole_completes(destination):
    """After the migration, a hole is not a missing page. Block 1 must contain "b"."""
    punch_hole(destination, READ_BUFFER)
    destination.wait_for(destination.submit_read_into(1, READ_BUFFER))
    assert destination.read_character(READ_BUFFER) == "b"


def kill_destination_gateway(cluster, destination):
    cluster.kill("gateway1")
    wait_until(lambda: not destination.is_connected(), "QEMU has disconnected")


def test_destination_writes_during_post_copy(hosts, qemu_version):
    source, destination = start_pre_copy_phase(hosts)
    source.write(1, "b")
    start_post_copy_phase(source, destination)
    destination.write(0, "c")
    assert destination.read(1) == "b"
    assert source.get_migration_status() == "postcopy-active"
    complete_post_copy(source, destination)
    assert destination.read(0) == "c"


@pytest.mark.parametrize("front_end, qemu_version, names", [
    *[("nbd", version, names) for version in (7, 10)
      for names in ("gateway0", "gateway1", "nodes")],
    ("vhost-user", 10, "gateway1"), ("vhost-user", 7, "nodes"), ("vhost-user", 10, "nodes")],
    indirect=["qemu_version"])
def test_outage_at_the_post_copy_switchover_loses_no_guest(cluster, hosts, qemu_version, names):
    names = NODES if names == "nodes" else [names]
    source, destination = start_pre_copy_phase(hosts)
    source.write(1, "b")
    if "gateway1" in names and hosts.front_end == "vhost-user":
        # QEMU must see the close first: journal/bugs/post_copy_switchover_loses_guest.md.
        kill_destination_gateway(cluster, destination)
    else:
        cluster.kill(*names)
    source.execute("migrate-start-postcopy")
    if "gateway0" in names:  # QEMU's flush of the disk waits for the source's gateway.
        cluster.start(*names)
    wait_until(destination.is_running, "the guest runs")
    complete_post_copy(source, destination)
    if "gateway0" not in names:
        cluster.start(*names)
    destination.write(0, "c")
    assert destination.read(1) == "b"


@on_nbd
@pytest.mark.xfail(strict=True, raises=UnheldVolumeError,
                   reason="journal/bugs/migrated_vm_has_no_attachment.md")
def test_guest_holds_its_volume_after_an_outage_that_outlasts_post_copy(cluster, hosts):
    source, destination = start_pre_copy_phase(hosts)
    cluster.kill("gateway1")
    start_post_copy_phase(source, destination)
    complete_post_copy(source, destination)
    source.kill()
    cluster.wait_until(lambda: source.pid not in [
        holder["process_id"] for holder in hosts.volume.get_info()["holders"]], "the source leaves")
    if not hosts.volume.get_info()["holders"]:
        raise UnheldVolumeError(hosts.volume.name)


@pytest.mark.parametrize("front_end, qemu_version, name", [
    ("nbd", 10, "relay0"), ("vhost-user", 10, "gateway0"),
    *[pytest.param(*values, marks=LOSES_GUEST) for values in [
        ("nbd", 10, "relay1"), ("nbd", 7, "relay0"), ("vhost-user", 7, "gateway0"),
        ("vhost-user", 7, "gateway1")]]], indirect=["qemu_version"])
def test_source_runs_on_after_a_failed_post_copy_switchover(cluster, hosts, qemu_version, name):
    source, destination = start_pre_copy_phase(hosts)
    source.write(1, "b")
    cluster.kill(name)
    if name == "gateway0":  # The restart has lost the dirty log.
        cluster.start(name)
        source.write(2, "c")
    source.execute("migrate-start-postcopy")
    wait_until(lambda: source.get_migration_status() in ("failed", "postcopy-paused"),
               "the switchover has failed")
    if source.get_migration_status() == "postcopy-paused":
        raise LostGuestError(destination.wait_for_exit())
    wait_until(source.is_running, "the source runs")
    source.write(0, "d")
    assert source.read(1) == "b"


@on_vhost_user
def test_missing_page_delays_only_its_own_device(cluster, hosts, create_volume, qemu_version):
    with cluster.edit_config("gateway1") as config:
        config["gateway"]["threads"] = 1
    hosts.restart_gateway("gateway1")
    other_vm = hosts.start_qemu(
        get_vm_arguments(cluster, create_volume(name="other").name, "vhost-user", "gateway1"))
    source, destination = start_pre_copy_phase(hosts)
    start_post_copy_phase(source, destination)
    destination.write(1, "b")
    requests = submit_requests_for_missing_pages(destination)
    for block in range(8):
        other_vm.write(block, "x")
    assert not set(requests) & set(destination.list_completions())
    complete_post_copy(source, destination)
    assert_requests_used_arrived_pages(destination, requests)


@on_vhost_user
@pytest.mark.parametrize("qemu_version, steps", [
    (7, "migrate kill start switch"), (10, "migrate kill start switch"),
    (10, "migrate kill switch start"), (10, "kill migrate switch start"),
    *[pytest.param(version, "migrate switch kill start", marks=MAY_PAUSE) for version in (7, 10)],
    (7, "migrate switch reload pause"), (10, "migrate switch reload pause")],
    indirect=["qemu_version"])
def test_restarted_gateway_uses_no_missing_page(cluster, hosts, qemu_version, steps):
    source, destination = start_vms(hosts)
    enable_post_copy(source, destination)
    for step in steps.split():
        if step == "migrate":
            start_migration(hosts, source, destination)
        elif step == "switch":
            start_post_copy_phase(source, destination)
        elif step == "kill":
            kill_destination_gateway(cluster, destination)
        elif step == "start":
            cluster.start("gateway1")
            wait_until(destination.is_connected, "QEMU has reconnected")
            if "Migration paused" in destination.read_errors():
                raise PausedMigrationError(destination.read_errors())
        elif step == "reload":
            os.kill(cluster.get_pid("gateway1"), signal.SIGUSR2)
            cluster.wait_until(lambda: "resuming 1 connections" in cluster.read_log("gateway1"),
                               "the gateway has restarted in place")
        else:  # QEMU sends the memory table again.
            destination.execute("stop")
            destination.execute("cont")
    destination.write(1, "b")
    requests = submit_requests_for_missing_pages(destination)
    assert hosts.read_block(2, "--live", "--gateway", "gateway1") == "\0"
    assert not set(requests) & set(destination.list_completions())
    complete_post_copy(source, destination)
    assert_requests_used_arrived_pages(destination, requests)
    assert_read_into_hole_completes(destination)


def restart_gateway_without_ptrace(cluster):
    """gateway1 lacks a capability that QEMU has, so /proc hides QEMU's file descriptors from it."""
    cluster.stop("gateway1")
    cluster.process_prefixes["gateway1"] = ["setpriv", "--bounding-set=-sys_ptrace"]
    cluster.start("gateway1")


@on_vhost_user
@pytest.mark.root
def test_qemu_that_proc_hides_refuses_post_copy(cluster, hosts, qemu_version):
    restart_gateway_without_ptrace(cluster)
    source, destination = start_vms(hosts)
    with pytest.raises(AssertionError, match="Postcopy is not supported"):
        destination.set_capability("postcopy-ram")
    assert "cannot be the destination of a post-copy migration" in cluster.read_log("gateway1")
    source.write(0, "b")


@on_vhost_user
@pytest.mark.root
def test_destination_whose_post_copy_would_be_hidden_does_not_start(cluster, hosts, qemu_version):
    restart_gateway_without_ptrace(cluster)
    get_start_error([*hosts.get_arguments("gateway1"), "-incoming", "defer",
                     "-name", "debug-threads=off"])
    assert "-name debug-threads=on" in cluster.read_log("gateway1")


@on_vhost_user
@on_qemu_10
@pytest.mark.root
def test_gateway_that_has_missed_a_hidden_post_copy_uses_no_missing_page(
        cluster, hosts, qemu_version):
    restart_gateway_without_ptrace(cluster)
    source, destination = start_vms(hosts)
    kill_destination_gateway(cluster, destination)
    enable_post_copy(source, destination)
    start_migration(hosts, source, destination)
    start_post_copy_phase(source, destination)
    cluster.start("gateway1")
    destination.write(1, "b")
    requests = submit_requests_for_missing_pages(destination)
    assert hosts.read_block(2, "--live", "--gateway", "gateway1") == "\0"
    assert not set(requests) & set(destination.list_completions())
    complete_post_copy(source, destination)
    assert_requests_used_arrived_pages(destination, requests)
    assert_read_into_hole_completes(destination)


@on_vhost_user
@on_qemu_10
@pytest.mark.root
def test_gateway_that_has_missed_a_hidden_pre_copy_serves_holes(cluster, hosts, qemu_version):
    restart_gateway_without_ptrace(cluster)
    source, destination = start_vms(hosts)
    source.write(1, "b")
    kill_destination_gateway(cluster, destination)
    start_migration(hosts, source, destination)
    source.execute("migrate-set-parameters", **{"max-bandwidth": 1 << 40})
    hosts.wait_for_token(destination)
    cluster.start("gateway1")
    source.complete_migration(destination)
    assert_read_into_hole_completes(destination)
    destination.write(0, "c")
