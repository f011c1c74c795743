"""The checks of a migration's destination must not hold the writes of a correct guest."""

import concurrent.futures
import contextlib
import os
import signal
import time

import nbd
import pytest

from harness.attachments import VmHosts
from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.known_issues import parametrize_trigger
from harness.volume import connect
from test_blocked_destination_resume import get_node_arguments
from test_source_without_ring import read_byte_after_exit
from test_vm_pre_copy import complete_migration, complete_read_in_pre_copy
from test_vm_switchover import start_handover

pytestmark = [pytest.mark.cluster_options(gateways=2),
              pytest.mark.parametrize("front_end", ["vhost-user"])]

STALL_TIMEOUT_SECONDS = 30


class StallError(Exception):
    """A request or a command has not completed within STALL_TIMEOUT_SECONDS."""


def wait_for_completion(cluster, has_completed):
    deadline = time.monotonic() + STALL_TIMEOUT_SECONDS
    while not has_completed():
        cluster.check_processes()
        if time.monotonic() > deadline:
            raise StallError(cluster.read_log("gateway1")[-1000:])
        time.sleep(0.05)


def add_arguments(hosts, monkeypatch, get_extra_arguments):
    get_arguments = hosts.get_arguments
    monkeypatch.setattr(hosts, "get_arguments", lambda gateway, options: [
        *get_arguments(gateway, options), *get_extra_arguments(gateway)])


@contextlib.contextmanager
def start_disk_copy(cluster, hosts, create_volume, directory, monkeypatch):
    """Yields the source, the destination, a new volume, and an NBD client of the destination's QEMU
    for that volume, during pre-copy. libvirt copies a local disk through such a client."""
    target = VmHosts(cluster, create_volume("target", size=MIB), directory, "nbd")
    target.run_volume("handover", "start", "--to", "gateway1")
    arguments, node_name = get_node_arguments(target, "gateway1")
    add_arguments(hosts, monkeypatch, lambda gateway: arguments if gateway == "gateway1" else [])
    source, destination, _ = complete_read_in_pre_copy(cluster, hosts)
    source.execute("migrate-set-parameters", **{"max-bandwidth": 100 << 10})

    path = str(directory / "mirror.sock")
    destination.execute("nbd-server-start", addr={"type": "unix", "data": {"path": path}})
    destination.execute("block-export-add", type="nbd", id="mirror", name="mirror", writable=True,
                        **{"node-name": node_name})
    with connect(f"nbd+unix:///mirror?socket={path}") as handle:
        yield source, destination, target.volume, handle


def write_first_block(cluster, handle, byte):
    cookie = handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(byte * BLOCK_SIZE)), 0)
    wait_for_completion(
        cluster, lambda: handle.poll(100) >= 0 and handle.aio_command_completed(cookie))


def test_destination_writes_a_new_volume_during_pre_copy(
        cluster, hosts, create_volume, directory, monkeypatch, qemu_version):
    with start_disk_copy(cluster, hosts, create_volume, directory, monkeypatch) as (
            source, destination, volume, handle):
        write_first_block(cluster, handle, b"m")
    complete_migration(source, destination)
    destination.write(2, "c")
    assert read_byte_after_exit(cluster, volume, destination) == b"m"


@parametrize_trigger("restarts_gateway", "journal/bugs/gateway_restart_blocks_block_migration.md",
                     raises=StallError)
def test_disk_copy_continues_during_pre_copy(
        cluster, hosts, create_volume, directory, monkeypatch, restarts_gateway):
    with start_disk_copy(cluster, hosts, create_volume, directory, monkeypatch) as (
            _, _, _, handle):
        write_first_block(cluster, handle, b"m")
        if restarts_gateway:
            hosts.restart_gateway("gateway1")
        write_first_block(cluster, handle, b"n")


def crash_source_host(cluster, hosts, loses_report):
    """Returns the destination of a completed migration."""
    source, destination, _ = complete_read_in_pre_copy(cluster, hosts)
    if loses_report:
        cluster.pause(*NODES)
    complete_migration(source, destination)
    if not loses_report:
        source.kill()
        hosts.wait_for_attachment("gateway1", destination)
    cluster.kill("gateway0")
    if loses_report:
        source.kill()
        cluster.resume(*NODES)
    cluster.start("gateway0")
    hosts.wait_for_attachment("gateway1", destination)
    return destination


@parametrize_trigger("loses_report", "journal/bugs/memory_check_holds_correct_guest.md", raises=StallError)
def test_guest_with_a_variable_store_resumes(
        cluster, hosts, create_volume, directory, monkeypatch, loses_report):
    nvram = VmHosts(cluster, create_volume("nvram", size=MIB), directory, "nbd")
    firmware = directory / "firmware"
    firmware.write_bytes(bytes(0xfff0) + b"\xf4\xeb\xfd".ljust(16, b"\0"))  # A loop of `hlt`.

    def get_flash_arguments(gateway):
        if gateway == "gateway1":
            nvram.run_volume("handover", "start", "--to", gateway)
        arguments, node_name = get_node_arguments(nvram, gateway)
        return [*arguments, "-blockdev", f"file,node-name=code,read-only=on,filename={firmware}",
                "-machine", f"pflash0=code,pflash1={node_name}",
                *(["-S"] if gateway == "gateway1" else [])]

    add_arguments(hosts, monkeypatch, get_flash_arguments)
    destination = crash_source_host(cluster, hosts, loses_report)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        resumption = executor.submit(destination.execute, "cont")
        try:
            wait_for_completion(cluster, resumption.done)
        finally:
            if not resumption.done():
                os.kill(destination.pid, signal.SIGKILL)
    request = destination.submit_write(2, "c")
    wait_for_completion(cluster, lambda: request in destination.list_completions())


@parametrize_trigger("loses_report", "journal/bugs/memory_check_holds_correct_guest.md", raises=StallError)
def test_served_guest_restarts_its_driver_and_reconnects(cluster, hosts, loses_report):
    destination = crash_source_host(cluster, hosts, loses_report)
    destination.write(2, "c")
    hosts.run_volume("handover", "end")
    destination.reset_device()
    destination.start_driver()
    hosts.restart_gateway("gateway1")
    request = destination.submit_write(2, "d")
    wait_for_completion(cluster, lambda: request in destination.list_completions())


@parametrize_trigger("loses_list", "journal/bugs/lost_list_stalls_destination.md", raises=StallError)
def test_destination_succeeds_an_exited_source_on_its_gateway(cluster, hosts, loses_list):
    source = hosts.start_owner()
    destination, uri = start_handover(hosts, "gateway0")
    source.execute("stop")
    source.migrate_to(destination, uri)
    destination.execute("cont")
    request = destination.submit_write(1, "b")
    cluster.wait_until(
        lambda: "writes wait for the source" in cluster.run("status", check=False).stdout,
        "the write waits")
    cluster.kill("gateway0")
    if loses_list:
        [list_path] = (cluster.directory / "gateway0").rglob("vms-*.json")
        list_path.unlink()
    source.kill()
    cluster.start("gateway0")
    wait_for_completion(cluster, lambda: request in destination.list_completions())
