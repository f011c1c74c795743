"""P7: a running VM keeps its volume, and no other client reaches it."""

import itertools
import os
import re
import resource
import shutil
import time
import uuid

import pytest

from harness.attachments import IN_USE, VmHosts, on_either_host, on_nbd, on_vhost_user
from harness.cluster import BLOCK_SIZE, MIB
from harness.processes import run_command
from harness.raw_nbd import connect_to_gateway
from harness.scripted_vm import get_start_error
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)
with_and_without_id = pytest.mark.parametrize("has_id", [True, False], ids=["id", "name_only"])


@with_and_without_id
def test_vm_never_reaches_a_new_volume_of_the_same_name(cluster, hosts, directory, has_id):
    hosts.has_id = has_id
    vm = hosts.start_owner()
    cluster.stop("gateway0")
    hosts.assert_deletion_is_refused(vm)
    hosts.run_volume("delete", "--yes", "--force")
    (directory / "image").write_bytes(b"n" * MIB)
    cluster.run("volume", "import", hosts.volume.name, directory / "image")
    cluster.start("gateway0")
    requests = vm.submit_read(0), vm.submit_write(1, "x")
    cluster.wait_until(lambda: any(
        f"gateway0 (VM process {vm.pid})" in problem["description"]
        for problem in cluster.get_status()["problems"]), "status reports the VM")
    assert "no longer exists" in cluster.read_log("gateway0")
    assert not any(map(vm.has_succeeded, requests))
    assert hosts.start_vm().read(1) == "n"


@on_vhost_user
def test_link_without_the_id_leads_only_a_new_vm_to_a_new_volume(cluster, hosts):
    def start_vm():
        return hosts.start_qemu(re.sub("@[0-9a-f]+", "", word) for word in hosts.get_arguments())

    old_vm = start_vm()
    old_vm.write(0, "a")
    with old_vm.suspend_process():
        hosts.run_volume("delete", "--yes", "--force")
        hosts.run_volume("create", "--size", "1M")
        hosts.get_arguments()
        hosts.restart_gateway()
    request = old_vm.submit_write(0, "x")
    cluster.wait_until(lambda: "no longer exists" in cluster.read_log("gateway0"), "the refusal")
    assert not old_vm.has_succeeded(request)
    assert start_vm().read(0) == "\0"


@on_nbd
@pytest.mark.cluster_options(nbd_tcp=True)
def test_vm_on_tcp_is_refused(cluster, hosts):
    uri = f"{hosts.get_uri('--tcp')}@{hosts.volume.get_info()['id']}"
    assert "walbd attachment create" in get_start_error(["-drive", f"file={uri},format=raw"])
    cluster.stop("gateway0")
    with cluster.edit_config("gateway0") as config:
        del config["gateway"]["listen"][0]
    cluster.start("gateway0")
    result = cluster.run("volume", "attach-args", hosts.volume.name, "--front-end", "nbd",
                         check=False)
    assert result.returncode != 0 and "has no Unix socket" in result.stderr


def test_arguments_of_a_deleted_volume_start_no_vm(cluster, hosts):
    arguments = hosts.get_arguments()
    hosts.run_volume("delete", "--yes")
    hosts.run_volume("create", "--size", "1M")
    get_start_error(arguments)
    assert "restart the VM with the output of `walbd volume attach-args" in cluster.read_log(
        "gateway0")


@on_vhost_user
@on_either_host
def test_waiting_vm_does_not_take_the_volume_in_a_gateway_restart(cluster, hosts, gateway):
    first = hosts.start_owner()
    second = hosts.start_vm(gateway)
    request = second.submit_read(0)
    assert f"VM process {first.pid}" in hosts.wait_until_waiting(second)
    assert cluster.run("status", "--check", check=False).returncode != 0
    status = cluster.run("status").stdout
    assert "Health:      ok\n" not in status and "VMs waiting for a volume: 1" in status
    assert f"Waiting:     {gateway} (VM process {second.pid})" in hosts.run_volume("info")

    with first.suspend_process():  # The second VM reconnects first.
        hosts.restart_gateway()
        hosts.assert_refused(second, request, reason=IN_USE)
    first.write(0, "b")
    assert not second.list_completions()
    # It has seen no data, so it may start when the owner is gone.
    first.kill()
    assert second.wait_for(request) == "b"
    cluster.wait_until(lambda: not cluster.get_status()["problems"], "no VM is waiting")


@on_nbd
@with_and_without_id
def test_second_nbd_vm_with_the_same_arguments_is_refused(hosts, has_id):
    hosts.has_id = has_id
    vm = hosts.start_owner()
    for gateway in ("gateway0", "gateway1"):
        hosts.assert_second_vm_is_refused(gateway, f"attached by gateway0 (VM process {vm.pid})")
    hosts.restart_gateway()
    hosts.assert_second_vm_is_refused("gateway0", f"VM process {vm.pid}")
    assert vm.read(0) == "a" and hosts.volume.get_info()["waiting_vms"] == []


@pytest.mark.root
def test_host_that_was_cut_off_loses_its_volume_only_by_a_takeover(new_cluster, network,
                                                                   create_volume, directory,
                                                                   resources, front_end):
    hosts = VmHosts(new_cluster, create_volume(size=MIB), directory, front_end)
    resources.callback(hosts.close)
    old_vm = hosts.start_owner()
    network.partition(["gateway0"])
    request = old_vm.submit_write(0, "x")
    hosts.wait_for_attachment("gateway0", old_vm, is_connected=False)
    hosts.assert_second_vm_is_refused("gateway1", "walbd volume takeover")

    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    new_vm = hosts.start_vm("gateway1")
    new_vm.write(0, "b")
    new_vm.kill()
    hosts.run_volume("handover", "end")
    hosts.wait_until_free()
    network.heal()
    assert "stop the VM" in hosts.wait_until_waiting(old_vm)
    hosts.restart_gateway()
    hosts.assert_refused(old_vm, request)
    assert hosts.read_block(0) == "b"


def test_paused_vm_stays_attached_across_a_gateway_restart(cluster, hosts, qemu_version):
    vm = hosts.start_owner()
    vm.execute("stop")
    cluster.kill("gateway0")
    hosts.wait_for_attachment("gateway0", vm, is_connected=False)
    status = cluster.run("status").stdout
    assert "Health:      ok\n" not in status and "VMs that have not reconnected: 1" in status
    assert "its VM has not reconnected" in cluster.run("volume", "list").stdout
    cluster.start("gateway0")
    # QEMU's NBD client reconnects only for a request.
    hosts.wait_for_attachment("gateway0", vm, is_connected=hosts.front_end == "vhost-user")
    hosts.assert_deletion_is_refused(vm)
    hosts.assert_second_vm_is_refused("gateway1", f"VM process {vm.pid}")
    vm.execute("cont")
    assert vm.read(0) == "a"


def test_dropped_connection_ends_no_attachment(hosts, qemu_version):
    vm = hosts.start_owner()
    for is_paused in (False, True):
        if is_paused:
            vm.execute("stop")
        vm.execute("yank", instances=[instance for instance in vm.execute("query-yank")
                                      if "walbd-" in str(instance)])
        hosts.assert_second_vm_is_refused("gateway1", f"VM process {vm.pid}")
        hosts.assert_deletion_is_refused(vm)


@on_vhost_user
def test_paused_vm_whose_socket_stays_closed_keeps_its_volume(hosts, directory):
    arguments = hosts.get_arguments()
    socket_path = re.search(r",path=([^,]+vhost[^,]+)", " ".join(arguments))[1]
    link = directory / "link"
    link.symlink_to(socket_path)
    vm = hosts.start_qemu(argument.replace(socket_path, str(link)) for argument in arguments)
    vm.write(0, "a")
    vm.execute("stop")
    link.unlink()  # QEMU cannot reconnect.
    vm.execute("yank", instances=[{"type": "chardev", "id": f"walbd-{hosts.volume.name}"}])
    time.sleep(4)  # No timeout ends an attachment. Release 0.3 had one of 3 s.
    hosts.assert_second_vm_is_refused("gateway1", f"VM process {vm.pid}")


@pytest.mark.sanitize
def test_volume_is_free_as_soon_as_its_vm_is_killed(hosts):
    for gateway, character in [("gateway0", "a"), ("gateway0", "b"), ("gateway1", "c")]:
        vm = hosts.start_vm(gateway)
        vm.write(0, character)
        vm.kill()
    assert hosts.read_block(0) == "c"
    hosts.start_owner().kill()
    hosts.wait_until_free()
    hosts.run_volume("delete", "--yes")


def test_starting_gateway_ends_only_the_attachments_of_vms_that_have_exited(cluster, hosts):
    vm = hosts.start_owner()
    hosts.restart_gateway()
    hosts.assert_deletion_is_refused(vm)
    vm.kill()  # An NBD VM has not reconnected, and is watched all the same.
    hosts.wait_until_free()

    vm = hosts.start_owner()
    cluster.kill("gateway0")
    vm.kill()
    hosts.assert_deletion_is_refused(vm)
    cluster.start("gateway0")
    hosts.wait_until_free()


@pytest.mark.root
@on_nbd
def test_new_boot_id_ends_an_attachment_only_on_the_same_host(cluster, hosts, directory):
    def restart_with_new_ids(*paths):
        script = "".join(f"mount --bind {directory}/id {path} && " for path in paths) + 'exec "$@"'
        (directory / "id").write_text(uuid.uuid4().hex)
        cluster.stop("gateway0")
        cluster.process_prefixes["gateway0"] = ["unshare", "--mount", "sh", "-c", script, "sh"]
        cluster.start("gateway0")

    vm = hosts.start_owner()
    restart_with_new_ids("/proc/sys/kernel/random/boot_id", "/etc/machine-id")
    hosts.assert_second_vm_is_refused("gateway0", f"VM process {vm.pid}")
    assert "cannot tell when process" in cluster.read_log("gateway0")
    restart_with_new_ids("/proc/sys/kernel/random/boot_id")
    hosts.wait_until_free()


def test_attachment_survives_the_loss_of_etcd(cluster, hosts):
    vm = hosts.start_owner()
    cluster.kill("gateway0", "controller0", "etcd0")
    shutil.rmtree(cluster.directory / "etcd0" / "data")
    cluster.start("etcd0")
    cluster.wait_until(lambda: cluster.run("catalog", "rebuild", check=False).returncode == 0
                       and hosts.volume.name in cluster.run("volume", "list").stdout,
                       "the catalog is rebuilt")
    cluster.start("controller0")
    hosts.assert_deletion_is_refused(vm)
    cluster.wait_until(lambda: cluster.get_status()["gateways"],
                       "gateway1 has registered again")
    hosts.assert_second_vm_is_refused("gateway1", f"VM process {vm.pid}")
    cluster.start("gateway0")
    assert vm.read(0) == "a"


def test_plain_clients_share_a_volume_with_each_other_but_not_with_a_vm(hosts):
    with connect(hosts.get_uri()) as handle:
        run_command("qemu-io", "-f", "raw", hosts.get_uri(), "-c", "write -P 112 0 4k")
        assert handle.pread(BLOCK_SIZE, 0) == b"p" * BLOCK_SIZE
        hosts.assert_second_vm_is_refused("gateway0", "attached by gateway0")
    vm = hosts.start_vm()
    assert vm.read(0) == "p"
    assert hosts.is_plain_client_refused()


@on_nbd
def test_fenced_vm_is_no_plain_client_at_the_open_file_limit(cluster, hosts):
    hosts.has_id = False
    fenced_vm = hosts.start_owner()
    hosts.run_volume("detach", "--force")
    hosts.write_from_other_vm("b")
    pid = cluster.get_pid("gateway0")
    # The gateway accepts no connection into its highest descriptors, so the free one is lower.
    descriptor_count = len(os.listdir(f"/proc/{pid}/fd"))
    idle_streams = [connect_to_gateway(cluster) for _ in range(descriptor_count)]
    assert all(stream.recv(1) for stream in idle_streams)
    used = set(map(int, os.listdir(f"/proc/{pid}/fd")))
    first_free = next(number for number in itertools.count() if number not in used)
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (first_free, limits[1]))
    idle_streams[0].close()
    request = fenced_vm.submit_write(0, "x")
    time.sleep(4)  # QEMU reconnects. Without descriptors, the gateway cannot report a refusal.
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    hosts.assert_refused(fenced_vm, request)
    assert hosts.read_block(0) == "b"


@on_nbd
def test_fenced_vm_does_not_return_after_32_later_ones(hosts):
    vm = hosts.start_owner()
    hosts.run_volume("detach", "--force")
    for _ in range(32):
        later_vm = hosts.start_vm("gateway1")
        later_vm.write(0, "b")
        hosts.run_volume("detach", "--force")
        later_vm.kill()
    hosts.assert_fenced(vm)
    assert hosts.read_block(0) == "b"


@on_nbd
def test_fenced_vm_can_pause_but_not_write(hosts, qemu_version):
    vm = hosts.start_owner()
    hosts.run_volume("detach", "--force")
    hosts.restart_gateway()
    assert "Denied" in vm.add_nbd_node("second", *hosts.get_nbd_export())
    vm.execute("stop")
    vm.execute("cont")
    hosts.assert_refused(vm, vm.submit_write(0, "x"), vm.submit_read(0))
    assert hosts.read_block(0) == "a"


@on_vhost_user
def test_new_device_fails_without_etcd(cluster, hosts):
    arguments = hosts.get_arguments()
    cluster.kill("etcd0")
    get_start_error(arguments)
    assert "etcd did not report the volume's size" in cluster.read_log("gateway0")


@on_nbd
@pytest.mark.parametrize("is_limited", [False, True])
def test_vm_starts_after_the_owner_was_killed(hosts, is_limited):
    owner = hosts.start_owner()
    if is_limited:
        hosts.run_volume("set", "--iops", "1")
    requests = [owner.submit_write(2 * index, "b") for index in range(16)]
    owner.wait_for(requests[0])
    if not is_limited:
        owner.wait_for(requests[-1])  # A loaded machine could delay the writes like a limit.
    owner.kill()
    assert hosts.start_vm().read(0) == "b"


@on_nbd
@pytest.mark.parametrize("is_read_only", [False, True], ids=["live_reader", "read_only"])
@pytest.mark.parametrize("is_limited", [False, True])
def test_vm_starts_after_a_killed_one(hosts, is_read_only, is_limited):
    hosts.write_from_other_vm("a")
    vm = hosts.start_vm(options=["--read-only"] if is_read_only else [])
    if not is_read_only:
        hosts.start_vm(options=["--live"])
    if is_limited:
        hosts.run_volume("set", "--iops", "1")
    # QEMU would merge reads of adjacent blocks.
    requests = [vm.submit_read(2 * index) for index in range(16)]
    for request in requests[:1] if is_limited else requests:
        vm.wait_for(request)
    vm.kill()
    assert hosts.start_vm().read(0) == "a"


@on_nbd
def test_queued_writes_do_not_run_after_the_next_vm_has_started(hosts):
    vm = hosts.start_owner()
    hosts.start_vm(options=["--live"])
    hosts.run_volume("set", "--iops", "1")
    indexes = range(0, 2 * 16, 2)
    requests = [vm.submit_write(index, "b") for index in indexes]
    vm.wait_for(requests[0])
    vm.kill()
    next_vm = hosts.start_vm()
    next_vm.write(indexes[-1], "c")
    hosts.run_volume("set", "--iops", "0")
    assert next_vm.read(0) == "b"
    assert next_vm.read(indexes[-1]) == "c"


@on_vhost_user
@pytest.mark.parametrize("is_backup_read_only", [False, True])
def test_vm_writes_after_reconnecting_under_a_restored_record(cluster, hosts, directory,
                                                              is_backup_read_only):
    data_directory = cluster.directory / "etcd0" / "data"
    hosts.run_volume("set", "--read-only" if is_backup_read_only else "--writable")
    cluster.stop("etcd0")
    shutil.copytree(data_directory, directory / "backup")
    cluster.start("etcd0")
    hosts.run_volume("set", "--writable")
    vm = hosts.start_owner()

    cluster.kill("etcd0", "controller0")
    shutil.rmtree(data_directory)
    shutil.copytree(directory / "backup", data_directory)
    cluster.start("etcd0")
    hosts.restart_gateway()
    assert vm.read(0) == "a"
    cluster.start("controller0")
    cluster.wait_until(lambda: "read-only" not in hosts.run_volume("info"),
                       "the controller has rewritten the record")
    vm.write(0, "b")
