"""Handovers in which the source or the destination is a plain NBD client, such as a QEMU on TCP."""

import re
import time

import nbd
import pytest

from harness.attachments import on_nbd
from harness.cluster import BLOCK_SIZE
from harness.volume import connect

pytestmark = [pytest.mark.cluster_options(gateways=2, nbd_tcp=True), on_nbd]


@pytest.fixture
def plain_source(cluster, hosts):
    host, port = next(address for address in cluster.read_config("gateway0")["gateway"]["listen"]
                      if not address.startswith("unix:")).split(":")
    server = f"server.type=inet,server.host={host},server.port={port}"
    arguments = [re.sub("server.type=unix,server.path=[^,]+", server, argument)
                 for argument in hosts.get_arguments()]
    vm = hosts.start_qemu(re.sub("@[0-9a-f]{16}", "", argument) for argument in arguments)
    vm.write(0, "a")
    return vm


def start_unverified_destination(hosts):
    hosts.run_volume("handover", "start", "--to", "gateway1", "--unverified")
    return hosts.start_destination()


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


@pytest.mark.parametrize("has_destination", [False, True])
def test_source_reconnects_after_a_gateway_restart(cluster, hosts, plain_source, has_destination):
    if has_destination:
        start_unverified_destination(hosts)
    else:
        hosts.run_volume("handover", "start", "--to", "gateway1")
    hosts.restart_gateway("gateway0")
    assert_write_is_served(cluster, plain_source, "gateway0")


@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/plain_source_cannot_migrate.md")
def test_vm_succeeds_a_plain_source(cluster, hosts, plain_source):
    destination, uri = start_unverified_destination(hosts)
    plain_source.write(1, "d")
    plain_source.migrate_to(destination, uri)
    plain_source.kill()
    assert_write_is_served(cluster, destination, "gateway1")
    assert destination.read(1) == "d"


def test_saved_guest_of_a_plain_source_is_restored_as_a_vm(hosts, plain_source):
    path = hosts.save_and_kill_vm(plain_source)
    hosts.run_volume("handover", "start", "--to", "gateway1", "--unverified")
    vm = hosts.restore_vm(path, "gateway1")
    assert vm.read(0) == "a"
    vm.write(0, "b")


def test_guest_of_a_plain_source_needs_an_unverified_handover(hosts, plain_source):
    hosts.run_volume("handover", "start", "--to", "gateway1")
    hosts.assert_migration_is_refused(plain_source, reason="--unverified")
    plain_source.write(0, "b")


def test_source_continues_after_the_exit_of_the_destination(hosts, plain_source):
    start_unverified_destination(hosts)[0].kill()
    hosts.wait_for_holders()
    hosts.run_volume("handover", "end")
    plain_source.write(0, "b")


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


def test_open_handover_admits_plain_readers_and_writers_at_its_source(hosts):
    hosts.write_from_other_vm("a")
    reader_uri = hosts.get_uri("--read-only", "--gateway", "gateway0")
    with connect(reader_uri) as earlier_reader:
        hosts.run_volume("handover", "start", "--to", "gateway1")
        with connect(hosts.get_uri("--gateway", "gateway0")) as writer:
            writer.pwrite(b"b", 0)
            with connect(reader_uri) as later_reader:
                assert earlier_reader.pread(1, 0) == later_reader.pread(1, 0) == b"b"


def test_vm_that_boots_under_a_handover_shares_nothing_with_plain_clients(hosts):
    with connect(hosts.get_uri("--gateway", "gateway0")) as handle:
        hosts.run_volume("handover", "start", "--to", "gateway1")
        hosts.assert_second_vm_is_refused("gateway1", "attached by gateway0")
        handle.pwrite(b"a" * BLOCK_SIZE, 0)
    vm = hosts.start_vm("gateway1")
    assert vm.read(0) == "a"
    assert hosts.is_plain_client_refused("--gateway", "gateway0")
    assert hosts.is_plain_client_refused("--gateway", "gateway0", "--read-only")
    hosts.run_volume("handover", "end")
    vm.write(1, "b")
    assert vm.read(0) == "a"
