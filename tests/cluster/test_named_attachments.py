"""Attachments that an orchestrator creates for clients without a usable process."""

import contextlib
import socket
import threading

import nbd
import pytest

from harness.attachments import IN_USE, on_either_host, on_nbd
from harness.cluster import BLOCK_SIZE
from harness.processes import assert_fails, run_command
from harness.raw_nbd import RawNbdClient, connect_to_gateway
from harness.scripted_vm import get_start_error
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2, nbd_tcp=True)

OLD_CONTENT, NEW_CONTENT = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


def run_attachment(hosts, command, *arguments, check=True):
    return hosts.cluster.run("attachment", command, hosts.volume.name, *arguments, check=check)


def create_attachment(hosts, name, gateway="gateway0", *options):
    """Returns the export name."""
    run_attachment(hosts, "create", name, "--gateway", gateway, *options)
    access = "@ro" if "--read-only" in options else ""
    return f"{hosts.volume.name}{access}@{hosts.volume.get_info()['id']}:{name}"


def open_export(hosts, export_name, gateway="gateway0"):
    handle = nbd.NBD()
    handle.set_export_name(export_name)
    handle.connect_unix(str(hosts.cluster.directory / gateway / "nbd.sock"))
    return handle


def get_named_arguments(hosts, name, gateway):
    return hosts.get_arguments(gateway, ["--attachment", name])


@on_nbd
def test_commands_are_idempotent(hosts):
    for _ in range(2):
        export_name = create_attachment(hosts, "first")
    open_export(hosts, export_name).pwrite(NEW_CONTENT, 0)
    assert run_attachment(hosts, "list").stdout.count(export_name) == 1
    assert_fails(run_attachment(hosts, "create", "first", "--gateway", "gateway1", check=False),
                 "gateway0")
    for _ in range(2):
        run_attachment(hosts, "delete", "first")
    assert "first" not in run_attachment(hosts, "list").stdout
    assert hosts.read_block(0) == "n"


@on_nbd
def test_attachment_excludes_other_clients_without_a_connection(hosts):
    export_name = create_attachment(hosts, "first")
    hosts.restart_gateway()
    assert hosts.is_plain_client_refused()
    hosts.assert_second_vm_is_refused("gateway1", "first")
    assert_fails(run_attachment(hosts, "create", "second", "--gateway", "gateway1", check=False),
                 IN_USE)
    for name, gateway in (export_name, "gateway1"), (export_name + "2", "gateway0"):
        with pytest.raises(nbd.Error):
            open_export(hosts, name, gateway)
    open_export(hosts, export_name).pwrite(NEW_CONTENT, 0)


@on_nbd
def test_deletion_fences_the_client_of_an_unreachable_host(cluster, hosts):
    old = open_export(hosts, create_attachment(hosts, "old"))
    old.pwrite(OLD_CONTENT, 0)
    cluster.pause("gateway0")
    run_attachment(hosts, "delete", "old")
    new = open_export(hosts, create_attachment(hosts, "new", "gateway1"), "gateway1")
    new.pwrite(NEW_CONTENT, 0)
    cluster.resume("gateway0")
    with pytest.raises(nbd.Error):
        old.pwrite(OLD_CONTENT, 0)
    assert new.pread(BLOCK_SIZE, 0) == NEW_CONTENT


@on_nbd
def test_readers_share_a_volume(hosts):
    hosts.write_from_other_vm("a")
    for gateway in "gateway0", "gateway1":
        handle = open_export(hosts, create_attachment(hosts, gateway, gateway, "--read-only"),
                             gateway)
        assert handle.is_read_only() and handle.pread(1, 0) == b"a"
    assert hosts.is_plain_client_refused()


@on_either_host
def test_predecessor_never_writes_after_its_successor(hosts, gateway):
    create_attachment(hosts, "source")
    source = hosts.start_qemu(get_named_arguments(hosts, "source", "gateway0"))
    source.write(0, "a")
    create_attachment(hosts, "destination", gateway, "--predecessor", "source")
    uri = hosts.create_migration_uri()
    destination = hosts.start_qemu(
        [*get_named_arguments(hosts, "destination", gateway), "-incoming", uri])
    source.write(0, "b")
    source.migrate_to(destination, uri)
    assert destination.read(0) == "b"
    destination.write(0, "c")

    source.execute("cont")
    request = source.submit_write(0, "x")
    hosts.cluster.wait_until(
        lambda: request in source.list_completions()
        or "has no attachment source" in hosts.cluster.read_log("gateway0"), "the refusal")
    assert not source.has_succeeded(request)
    run_attachment(hosts, "delete", "source")
    assert destination.read(0) == "c"


def start_named_vm(hosts, name, gateway="gateway0"):
    create_attachment(hosts, name, gateway)
    return hosts.start_vm(gateway, ["--attachment", name])


def test_guest_is_restored_only_if_no_other_client_has_written(hosts):
    vm = start_named_vm(hosts, "first")
    vm.write(0, "a")
    path = hosts.save_vm(vm)
    vm.kill()
    vm = hosts.restore_vm(path, options=["--attachment", "first"])
    assert vm.read(0) == "a"
    vm.write(0, "b")
    vm.kill()
    run_attachment(hosts, "delete", "first")
    create_attachment(hosts, "second", "gateway1")
    hosts.assert_restore_is_refused(path, "gateway1", options=["--attachment", "second"])
    assert hosts.start_vm("gateway1", ["--attachment", "second"]).read(0) == "b"


@on_nbd
def test_guest_is_not_restored_on_an_image_with_a_later_snapshot(hosts):
    create_attachment(hosts, "job")
    uri = hosts.get_uri("--attachment", "job")
    run_command("qemu-img", "create", "-f", "qcow2", "-o", "cluster_size=4k", uri, "1M")
    vm = hosts.start_vm(options=["--attachment", "job"])
    path = hosts.save_vm(vm)
    vm.kill()
    run_command("qemu-io", "-f", "qcow2", uri, "-c", "write 0 4k")
    run_command("qemu-img", "snapshot", "-c", "later", uri)
    hosts.assert_restore_is_refused(path, options=["--attachment", "job"])


def test_destination_is_served_under_an_unverified_handover(hosts):
    source = start_named_vm(hosts, "source")
    source.write(0, "a")
    hosts.run_volume("handover", "start", "--to", "gateway1", "--unverified")
    create_attachment(hosts, "destination", "gateway1", "--predecessor", "source")
    destination = hosts.migrate_vm(source, options=["--attachment", "destination"])
    destination.write(1, "b")
    assert destination.read(0) == "a"


def test_write_of_a_resumed_source_fences_its_successor(hosts):
    source = start_named_vm(hosts, "source")
    source.write(0, "a")
    create_attachment(hosts, "destination", "gateway1", "--predecessor", "source")
    destination = hosts.migrate_vm(source, options=["--attachment", "destination"])
    source.execute("cont")
    source.write(0, "b")
    hosts.assert_fenced(destination, "has no attachment destination")
    assert source.read(0) == "b"


def test_fenced_vm_does_not_return_under_a_later_attachment_of_its_name(hosts):
    fenced_vm = start_named_vm(hosts, "job")
    fenced_vm.write(0, "a")
    with fenced_vm.suspend_process():
        run_attachment(hosts, "delete", "job")
        hosts.restart_gateway()
        create_attachment(hosts, "job")
    hosts.assert_fenced(fenced_vm, "was fenced")
    vm = hosts.start_vm(options=["--attachment", "job"])
    assert vm.read(0) == "a"
    vm.write(0, "b")


@on_nbd
def test_uri_does_not_reach_a_later_attachment_of_its_name(hosts):
    create_attachment(hosts, "job")
    old_uri = hosts.get_uri("--attachment", "job", "--tcp")
    with connect(old_uri) as handle:
        handle.pwrite(OLD_CONTENT, 0)
    run_attachment(hosts, "delete", "job")
    create_attachment(hosts, "job")
    with pytest.raises(nbd.Error), connect(old_uri):
        pass
    hosts.cluster.wait_until(
        lambda: not hosts.is_plain_client_refused("--attachment", "job", "--tcp"),
        "the later attachment is served")


def test_vm_replaces_the_connection_of_another_client_of_its_attachment(hosts):
    export_name = create_attachment(hosts, "job")
    old = open_export(hosts, export_name)
    old.pwrite(OLD_CONTENT, 0)
    vm = hosts.start_vm(options=["--attachment", "job"])
    vm.write(0, "a")
    with pytest.raises(nbd.Error):
        old.pwrite(OLD_CONTENT, 0)
    with pytest.raises(nbd.Error):
        open_export(hosts, export_name)
    assert vm.read(0) == "a"


@on_nbd
def test_second_vm_with_the_same_attachment_is_refused(hosts):
    vm = start_named_vm(hosts, "job")
    vm.write(0, "a")
    hosts.restart_gateway()
    assert f"VM process {vm.pid}" in get_start_error(get_named_arguments(hosts, "job", "gateway0"))
    vm.write(0, "b")


@on_nbd
@pytest.mark.parametrize("client", ["named", "vm"])
def test_new_connection_ends_the_one_that_a_proxy_has_stalled(cluster, hosts, client):
    """The test sends what the proxy would: the old connection's write and close come last."""
    export_name = create_attachment(hosts, "only") if client == "named" else (
        hosts.get_nbd_export()[1])
    assert not open_export(hosts, export_name).can_multi_conn()
    old = RawNbdClient(connect_to_gateway(cluster), export_name)
    new = RawNbdClient(connect_to_gateway(cluster), export_name)
    new.write(0, OLD_CONTENT)
    new.write(0, NEW_CONTENT)
    with pytest.raises(ConnectionError):
        old.write(0, OLD_CONTENT)
    assert new.read(0, BLOCK_SIZE) == NEW_CONTENT


@on_nbd
def test_only_one_of_two_vms_on_tcp_gets_the_volume(hosts):
    def get_drive_arguments(export_name):
        address = hosts.get_uri("--tcp").rpartition("/")[0]
        return ["-drive", f"file={address}/{export_name},format=raw,if=virtio"]

    export_name = create_attachment(hosts, "first")
    vm = hosts.start_qemu(get_drive_arguments(export_name))
    vm.write(0, "a")
    assert run_attachment(hosts, "create", "second", "--gateway", "gateway0",
                          check=False).returncode == 1
    for name in hosts.volume.name, export_name.replace("first", "second"):
        get_start_error(get_drive_arguments(name))
    assert vm.read(0) == "a"


def forward_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)


@contextlib.contextmanager
def run_proxy(listen_path, gateway_path):
    """Forwards each connection to the gateway's socket, from the test's process."""
    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client = stack.enter_context(listener.accept()[0])
                gateway = stack.enter_context(socket.socket(socket.AF_UNIX))
                gateway.connect(gateway_path)
                for pair in (client, gateway), (gateway, client):
                    threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(listen_path, family=socket.AF_UNIX))
        threading.Thread(target=accept_connections, daemon=True).start()
        yield
        listener.shutdown(socket.SHUT_RDWR)


@on_nbd
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/known9_unidentified_vms.md")
def test_second_vm_behind_a_proxy_is_refused_without_an_attachment(hosts, directory):
    path, export_name = hosts.get_nbd_export()
    proxy_path = str(directory / "proxy")
    with run_proxy(proxy_path, path):
        first_vm, second_vm = (hosts.start_qemu([], starts_driver=False) for _ in range(2))
        errors = [vm.add_nbd_node("disk", proxy_path, export_name) for vm in (first_vm, second_vm)]
    assert any(errors)


@pytest.mark.root
@on_nbd
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/known9_unidentified_vms.md")
def test_second_vm_with_a_plain_name_is_refused_although_proc_hides_it(cluster, hosts):
    path, _ = hosts.get_nbd_export()
    vms = [hosts.start_qemu([], starts_driver=False) for _ in range(2)]
    script = "".join(f"mount -t tmpfs none /proc/{vm.pid} && " for vm in vms) + 'exec "$@"'
    cluster.stop("gateway0")
    cluster.process_prefixes["gateway0"] = ["unshare", "--mount", "sh", "-c", script, "sh"]
    cluster.start("gateway0")
    assert any([vm.add_nbd_node("disk", path, hosts.volume.name) for vm in vms])
