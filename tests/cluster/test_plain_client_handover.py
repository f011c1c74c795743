"""Handovers in which the source or the destination is a plain NBD client, such as a QEMU on TCP."""

import contextlib
import re
import subprocess
import time

import nbd
import pytest

from harness.cluster import BLOCK_SIZE
from harness.known_issues import parametrize_trigger
from harness.processes import TIMEOUT_SECONDS
from harness.scripted_vm import ScriptedVm, get_start_error
from harness.volume import connect
from test_vm_switchover import start_handover, start_recorded_destination

pytestmark = [pytest.mark.cluster_options(gateways=2, nbd_tcp=True),
              pytest.mark.parametrize("front_end", ["nbd"])]


@pytest.fixture
def plain_source(cluster, hosts, directory):
    host, port = next(address for address in cluster.read_config("gateway0")["gateway"]["listen"]
                      if not address.startswith("unix:")).split(":")
    server = f"server.type=inet,server.host={host},server.port={port}"
    arguments = [re.sub("server.type=unix,server.path=[^,]+", server, argument)
                 for argument in hosts.get_arguments()]
    vm = ScriptedVm(directory, [re.sub("@[0-9a-f]{16}", "", argument) for argument in arguments])
    with contextlib.ExitStack() as stack:
        stack.callback(vm.kill)
        vm.write(0, "a")
        yield vm


def assert_write_is_served(cluster, vm, gateway):
    request = vm.submit_write(0, "b")
    cluster.wait_until(lambda: request in vm.list_completions()
                       or cluster.read_log(gateway).count("refusing an NBD client") > 1,
                       "the write completes or the VM is refused")
    assert request in vm.list_completions()


def connect_to_destination(hosts):
    hosts.run_volume("handover", "start", "--to", "gateway1")
    handle = nbd.NBD()
    handle.connect_uri(hosts.volume.get_uri("gateway1"))
    return handle


@parametrize_trigger("has_destination", "the reconnected source counts as a new client")
def test_source_reconnects_after_a_gateway_restart(cluster, hosts, plain_source, has_destination):
    hosts.run_volume("handover", "start", "--to", "gateway1")
    if has_destination:
        start_recorded_destination(hosts)
    hosts.restart_gateway("gateway0")
    assert_write_is_served(cluster, plain_source, "gateway0")


@parametrize_trigger("restarts_gateway", "the reconnected source counts as a new writer")
def test_destination_starts_after_a_restart_of_the_source_gateway(hosts, plain_source,
                                                                  restarts_gateway):
    hosts.run_volume("handover", "start", "--to", "gateway1")
    if restarts_gateway:
        hosts.restart_gateway("gateway0")
    plain_source.write(0, "b")
    result = subprocess.run(
        ["qemu-system-x86_64", "-nodefaults", "-display", "none", "-monitor", "stdio",
         *hosts.get_arguments("gateway1"), "-incoming", "defer"],
        input="quit\n", capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("ends_first", [False, True])
def test_destination_succeeds_a_source_that_never_wrote_again(cluster, hosts, plain_source,
                                                              ends_first):
    destination, uri = start_handover(hosts)
    plain_source.migrate_to(destination, uri)
    if not ends_first:
        plain_source.kill()
        hosts.wait_until_free()
    hosts.run_volume("handover", "end")
    plain_source.kill()
    assert_write_is_served(cluster, destination, "gateway1")


def test_restore_needs_a_new_handover_after_a_new_plain_writer(hosts, plain_source, directory):
    plain_source.start_migration(f"exec:cat >{directory}/state")
    plain_source.wait_for_migration("completed")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    plain_source.kill()
    hosts.wait_until_free()
    with connect(hosts.volume.get_uri("gateway0")) as handle:
        handle.pwrite(b"b" * BLOCK_SIZE, 0)
    hosts.wait_until_free()
    incoming = ["-incoming", f"exec:cat {directory}/state"]
    error = get_start_error([*hosts.get_arguments("gateway1"), "-incoming", "defer"])
    assert "a plain NBD client has attached" in error
    hosts.run_volume("handover", "end")
    hosts.run_volume("handover", "start", "--to", "gateway1")
    restored_vm = hosts.start_vm("gateway1", arguments=incoming)
    restored_vm.wait_for_migration("completed")
    restored_vm.write(0, "c")


def test_source_continues_after_the_end_and_the_exit_of_the_destination(hosts, plain_source):
    destination, _ = start_handover(hosts)
    hosts.run_volume("handover", "end")
    destination.kill()
    hosts.cluster.wait_until(lambda: not hosts.volume.get_info()["destination"], "it is released")
    plain_source.write(0, "b")


def test_write_of_the_source_after_the_end_fences_the_destination(hosts, plain_source):
    destination, uri = start_handover(hosts)
    plain_source.migrate_to(destination, uri)
    hosts.run_volume("handover", "end")
    plain_source.execute("cont")
    plain_source.write(0, "b")
    plain_source.kill()
    destination.assert_blocked(destination.submit_write(0, "x"))
    destination.kill()
    hosts.wait_until_free()
    assert hosts.read_block(0) == "b"


@pytest.mark.parametrize("writes_at_once", [False, True])
def test_destination_writes_a_free_volume_after_the_end(cluster, hosts, writes_at_once):
    destination = connect_to_destination(hosts)
    hosts.run_volume("handover", "end")
    if not writes_at_once:
        cluster.wait_until(lambda: hosts.volume.get_info()["owner"], "it has left standby")
        time.sleep(1)
    try:
        destination.pwrite(b"a" * BLOCK_SIZE, 0)
    except nbd.Error as error:
        raise AssertionError("the gateway closed the connection") from error


@pytest.mark.parametrize("is_in_standby", [False, True])
def test_volume_of_a_connected_destination_stays_writable(cluster, hosts, is_in_standby):
    destination = connect_to_destination(hosts)
    if not is_in_standby:
        destination.pwrite(b"a" * BLOCK_SIZE, 0)
    result = cluster.run("volume", "set", hosts.volume.name, "--read-only", check=False)
    assert result.returncode != 0
