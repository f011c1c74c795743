"""P7: what an operator's commands do to a volume that a VM has."""

import os
import re
import shutil
import time

import pytest

from harness.attachments import IN_USE, VmHosts, on_either_host, on_nbd, on_vhost_user
from harness.cluster import BLOCK_SIZE, MIB
from harness.processes import assert_fails
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)


def test_commands_are_refused_while_the_vm_is_not_connected(cluster, hosts, directory):
    vm = hosts.start_owner()
    cluster.kill("gateway0")
    hosts.wait_for_attachment("gateway0", vm, is_connected=False)
    for command, argument in [("set", "--read-only"), ("export", directory / "image")]:
        result = cluster.run("volume", command, hosts.volume.name, argument, check=False)
        assert result.returncode != 0
        assert f"attached by gateway0 (VM process {vm.pid})" in result.stderr
    cluster.start("gateway0")
    vm.write(0, "b")


def test_export_of_a_running_vm_advises_no_forcing_command(cluster, hosts, directory):
    hosts.start_owner()
    result = cluster.run("volume", "export", hosts.volume.name, directory / "image", check=False)
    assert_fails(result, "--live")
    assert "takeover" not in result.stderr and "--force" not in result.stderr


@pytest.mark.parametrize("command", [("takeover", "--to", "gateway0", "--yes"),
                                     ("detach", "--force")], ids=["takeover", "detach"])
@pytest.mark.parametrize("is_read_only", [False, True])
def test_forcing_command_fences_a_vm(hosts, command, is_read_only):
    hosts.write_from_other_vm("a")
    vm = hosts.start_reader() if is_read_only else hosts.start_owner()
    hosts.run_volume(*command)
    request = vm.submit_read(0)
    hosts.assert_refused(vm, request)
    hosts.start_vm().write(0, "b")
    assert not vm.has_succeeded(request)


def test_returning_gateway_advises_no_command_that_fences_the_successor(cluster, hosts):
    old_vm = hosts.start_owner()
    cluster.kill("gateway0")
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    successor = hosts.start_owner("gateway1")
    cluster.start("gateway0")
    hosts.assert_fenced(old_vm)
    text = cluster.read_log("gateway0") + cluster.run("status", check=False).stdout
    for command in re.findall(r"volume detach[^`]*--force[^`]*", text):
        assert "--from" in command
    successor.write(0, "b")


@on_vhost_user
def test_takeover_from_a_host_moves_all_of_its_volumes(cluster, hosts, create_volume, directory,
                                                       request):
    others = [VmHosts(cluster, create_volume(name, MIB), directory, "nbd")
              for name in ("second", "elsewhere")]
    for other in others:
        request.addfinalizer(other.close)
    old_vms = {disk: disk.start_owner() for disk in (hosts, others[0])}
    unaffected_vm = others[1].start_owner("gateway1")
    cluster.kill("gateway0")
    cluster.run("volume", "takeover", "--from", "gateway0", "--to", "gateway1", "--yes")
    for disk in old_vms:
        disk.start_vm("gateway1").write(0, "b")
    cluster.start("gateway0")
    for disk, vm in old_vms.items():
        disk.assert_fenced(vm)
    unaffected_vm.write(0, "b")


@on_vhost_user
def test_gateway_remove_names_the_command_that_frees_each_volume(cluster, hosts):
    cluster.run("volume", "create", "spare", "--size", "1M")
    hosts.start_owner()
    cluster.stop("gateway0")
    notes = cluster.run("gateway", "remove", "gateway0").stderr
    (command,) = re.findall(r"`walbd (volume detach .*)`", notes)
    cluster.run(*command.split())
    hosts.start_owner("gateway1")


@on_either_host
def test_migration_works_under_a_handover(cluster, hosts, gateway):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", gateway)
    hosts.assert_second_vm_is_refused(gateway, f"VM process {source.pid}")
    source.write(0, "b")
    destination = hosts.migrate_vm(source, gateway)
    destination.write(1, "c")
    source.kill()
    hosts.run_volume("handover", "end")
    assert destination.read(0) == "b"
    hosts.wait_for_attachment(gateway, destination)


def test_handover_does_not_end_while_both_gateways_have_a_holder(cluster, hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination = hosts.migrate_vm(source)
    cluster.kill("gateway0")
    source.kill()
    assert cluster.run("volume", "handover", "end", hosts.volume.name, check=False).returncode == 1
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    hosts.run_volume("handover", "end")
    destination.write(0, "b")
    hosts.wait_for_attachment("gateway1", destination)


@on_either_host
def test_handover_before_the_first_request_of_its_source(hosts, gateway):
    source = hosts.start_vm(starts_driver=False)
    hosts.run_volume("handover", "start", "--to", gateway)
    source.start_driver()
    source.write(0, "b")
    destination = hosts.migrate_vm(source, gateway)
    source.kill()
    hosts.run_volume("handover", "end")
    assert destination.read(0) == "b"


@on_vhost_user
def test_handover_refuses_a_booting_vm_with_another_program_name(hosts, directory, monkeypatch):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    qemu_path = shutil.which("qemu-system-x86_64")
    wrapper_path = directory / "qemu-system-x86_64"
    wrapper_path.write_text(f'#!/bin/bash\nexec -a emulator {qemu_path} "$@"\n')
    wrapper_path.chmod(0o755)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", str(directory), prepend=os.pathsep)
        booting_vm = hosts.start_vm("gateway1")
    request = booting_vm.submit_write(0, "x")
    hosts.assert_refused(booting_vm, request, reason=IN_USE)
    destination = hosts.migrate_vm(source)
    source.kill()
    destination.write(0, "c")
    assert destination.read(0) == "c" and not booting_vm.has_succeeded(request)


@on_vhost_user
def test_vm_that_was_started_by_mistake_gets_the_volume_by_a_takeover_but_no_handover(hosts):
    source = hosts.start_owner()
    waiting_vm = hosts.start_vm("gateway1")
    request = waiting_vm.submit_write(0, "b")
    hosts.wait_until_waiting(waiting_vm)
    hosts.run_volume("handover", "start", "--to", "gateway1")
    hosts.assert_refused(waiting_vm, request, reason=IN_USE)
    assert source.read(0) == "a"
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    waiting_vm.wait_for(request)


def test_takeover_keeps_a_destination_that_has_just_got_the_volume(cluster, hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination = hosts.migrate_vm(source)
    source.kill()
    destination.write(0, "b")
    result = cluster.run("volume", "takeover", hosts.volume.name, "--to", "gateway1", "--yes")
    assert f"VM process {destination.pid}" in result.stderr
    hosts.run_volume("handover", "end")
    destination.write(0, "c")
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    hosts.assert_refused(destination, destination.submit_write(0, "x"))


def test_dead_destination_host_does_not_block_the_next_migration(cluster, hosts):
    source = hosts.start_owner()
    destination = hosts.migrate_vm(source)
    cluster.kill("gateway1")
    destination.kill()
    source.execute("cont")
    source.write(0, "b")
    destination = hosts.migrate_vm(source, "gateway0")
    destination.write(1, "c")
    assert destination.read(0) == "b"


def test_vm_boots_after_a_recovery_that_missed_a_takeover(cluster, hosts):
    source = hosts.start_vm()
    source.write(0, "a")
    hosts.volume.wait_until_healthy()
    cluster.stop("node2")
    source.kill()
    hosts.wait_until_free()
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    hosts.recover_from_stopped_node2("--client-stopped")

    destination = hosts.start_vm("gateway1")
    destination.write(1, "b")
    assert destination.read(1) == "b"


@pytest.mark.parametrize("is_read_only", [False, True])
def test_vm_does_not_read_older_data_after_a_forced_recovery(cluster, hosts, is_read_only):
    with connect(hosts.get_uri()) as handle:
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
        hosts.volume.wait_until_healthy()
        cluster.stop("node2")
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    hosts.wait_until_free()
    vm = hosts.start_vm(options=["--read-only"] if is_read_only else [])
    assert vm.read(0) == "b"

    hosts.recover_from_stopped_node2()
    hosts.assert_refused(vm, vm.submit_read(0))


@on_nbd
@pytest.mark.parametrize("has_handover", [False, True])
def test_running_vm_does_not_read_older_data(cluster, hosts, has_handover):
    source = hosts.start_owner()
    hosts.volume.wait_until_healthy()
    cluster.stop("node2")
    source.kill()
    hosts.wait_until_free()
    if has_handover:
        hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    vm = hosts.start_vm("gateway1")
    vm.write(0, "b")
    hosts.recover_from_stopped_node2()
    cluster.pause("node2")  # So only the two new replicas answer the first sample.
    request = vm.submit_read(0)
    time.sleep(2)  # QEMU reconnects.
    cluster.resume("node2")
    hosts.assert_refused(vm, request)
