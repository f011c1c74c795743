"""P7: a running VM keeps its volume, and no other client reaches it."""

import re
import shutil
import time
import uuid

import nbd
import pytest

from harness.attachments import VmHosts
from harness.cluster import BLOCK_SIZE, MIB, NODES
from harness.processes import run_command
from harness.scripted_vm import BLOCKED_SECONDS, ScriptedVm, get_start_error
from harness.volume import connect

pytestmark = pytest.mark.cluster_options(gateways=2)

with_and_without_id = pytest.mark.parametrize("has_id", [True, False], ids=["id", "name_only"])
on_either_host = pytest.mark.parametrize("gateway", ["gateway0", "gateway1"])


def only_on(front_end):
    return pytest.mark.parametrize("front_end", [front_end])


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
    cluster.wait_until(lambda: "no longer exists" in cluster.read_log("gateway0"), "the refusal")
    vm.assert_blocked(*requests)
    assert f"gateway0 (VM process {vm.pid})" in cluster.get_status()["problems"][0]["description"]
    assert hosts.start_vm().read(1) == "n"


@only_on("vhost-user")
def test_link_without_the_id_leads_only_a_new_vm_to_a_new_volume(cluster, hosts, directory,
                                                                 request):
    def start_vm():
        arguments = [re.sub("@[0-9a-f]+", "", word) for word in hosts.get_arguments()]
        vm = ScriptedVm(directory, arguments)
        request.addfinalizer(vm.kill)
        return vm

    old_vm = start_vm()
    old_vm.write(0, "a")
    with old_vm.suspend_process():
        hosts.run_volume("delete", "--yes", "--force")
        hosts.run_volume("create", "--size", "1M")
        hosts.get_arguments()
        hosts.restart_gateway()
    old_vm.assert_blocked(old_vm.submit_write(0, "x"))
    assert "no longer exists" in cluster.read_log("gateway0")
    assert start_vm().read(0) == "\0"


@only_on("nbd")
@pytest.mark.cluster_options(nbd_tcp=True)
def test_vm_on_tcp_is_refused(cluster, hosts):
    uri = f"{hosts.get_uri('--tcp')}@{hosts.volume.get_info()['id']}"
    assert "must connect to a Unix socket" in get_start_error(["-drive", f"file={uri},format=raw"])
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


@only_on("vhost-user")
@on_either_host
def test_waiting_vm_does_not_take_the_volume_in_a_gateway_restart(cluster, hosts, gateway):
    first = hosts.start_owner()
    second = hosts.start_vm(gateway)
    request = second.submit_read(0)
    assert f"VM process {first.pid}" in hosts.wait_until_waiting(second)
    status = cluster.run("status").stdout
    assert "Health:      ok\n" not in status and "VMs waiting for a volume: 1" in status
    assert f"Waiting:     {gateway} (VM process {second.pid})" in hosts.run_volume("info")

    with first.suspend_process():  # The second VM reconnects first.
        hosts.restart_gateway()
        second.assert_blocked(request)
    first.write(0, "b")
    assert not second.list_completions()
    # It has seen no data, so it may start when the owner is gone.
    first.kill()
    assert second.wait_for(request) == "b"
    cluster.wait_until(lambda: not cluster.get_status()["problems"], "no VM is waiting")


@only_on("nbd")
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
    old_vm.assert_blocked(request)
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
        time.sleep(BLOCKED_SECONDS)
        hosts.assert_deletion_is_refused(vm)


@only_on("vhost-user")
def test_paused_vm_that_was_taken_for_unplugged_does_not_return_after_another(hosts):
    with hosts.start_disconnected_owner() as vm:
        hosts.start_owner("gateway1").kill()
        hosts.wait_until_free()
    hosts.cluster.wait_until(lambda: any(
        device["label"].startswith("walbd-") and "disconnected" not in device["filename"]
        for device in vm.execute("query-chardev")), "QEMU has reconnected")
    vm.execute("cont")
    vm.assert_blocked(vm.submit_write(0, "x"))
    assert "stop the VM" in hosts.wait_until_waiting(vm)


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


def test_unplugging_the_disk_ends_the_attachment(hosts, qemu_version):
    vm = hosts.start_owner()
    vm.unplug()
    hosts.wait_until_free()
    assert hosts.start_vm("gateway1").read(0) == "a"
    assert vm.execute("query-status")["running"]


@only_on("vhost-user")
@pytest.mark.parametrize("qemu_version", [10, pytest.param(7, marks=pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="QEMU reconnects without a back-end channel"))],
    indirect=True)
def test_unplug_ends_the_attachment_if_no_queue_has_run_since_a_restart(hosts, qemu_version):
    vm = hosts.start_owner()
    vm.reset_device()
    hosts.restart_gateway()
    hosts.cluster.wait_until(lambda: hosts.cluster.read_log("gateway0").count(": attached") == 2,
                             "QEMU has reconnected")
    vm.unplug()
    if qemu_version == 7:  # Shorter than the timeout of wait_until_free.
        time.sleep(2 * BLOCKED_SECONDS)
        assert hosts.volume.get_info()["owner"] is None
    hosts.wait_until_free()


def test_restarted_gateway_completes_a_pending_unplug(cluster, hosts):
    vm = hosts.start_owner()
    cluster.kill(*NODES[:2])
    vm.unplug()
    cluster.wait_until(lambda: "has unplugged the disk" in cluster.read_log("gateway0"),
                       "the release has started")
    cluster.stop("gateway0")
    cluster.start(*NODES[:2], "gateway0")
    hosts.write_from_other_vm("b", "gateway1")


@only_on("nbd")
def test_attachment_ends_only_with_the_last_of_two_disks_of_one_volume(hosts):
    vm = hosts.start_owner()
    assert vm.add_nbd_node("second", *hosts.get_nbd_export()) is None
    hosts.restart_gateway()  # QEMU reconnects a node only for a request.
    vm.execute("human-monitor-command", **{"command-line": 'qemu-io second "read 0 512"'})
    hosts.wait_for_attachment("gateway0", vm)
    vm.delete_node("second")
    hosts.assert_second_vm_is_refused("gateway1", f"VM process {vm.pid}")
    vm.write(0, "b")

    assert vm.add_nbd_node("third", *hosts.get_nbd_export()) is None
    vm.delete_node("third")
    vm.unplug()
    hosts.wait_until_free()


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
@only_on("nbd")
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


def test_loss_of_the_gateways_list_admits_no_other_vm(cluster, hosts):
    def restart_without_list():
        cluster.kill("gateway0")
        (path,) = (cluster.directory / "gateway0").glob("vms-*.json")
        path.write_text("{")
        cluster.start("gateway0")

    vm = hosts.start_owner()
    restart_without_list()
    hosts.assert_second_vm_is_refused("gateway0", f"VM process {vm.pid}")
    vm.write(0, "b")
    with vm.suspend_process():
        restart_without_list()
        vm.kill()
    assert hosts.start_vm().read(0) == "b"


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


@pytest.mark.sanitize
def test_reading_beside_a_vm_is_an_explicit_choice(cluster, hosts, directory):
    with connect(hosts.get_uri("--read-only")):  # A copy is running.
        hosts.assert_second_vm_is_refused("gateway0", "attached by gateway0")
    vm = hosts.start_owner()
    copy = run_command("qemu-img", "convert", hosts.get_uri("--read-only"), directory / "copy",
                       check=False)
    assert copy.returncode != 0 and "--live" in copy.stderr
    handle = nbd.NBD()
    handle.connect_uri(hosts.get_uri("--live"))
    vm.write(0, "b")
    assert handle.is_read_only() and handle.pread(BLOCK_SIZE, 0) == b"b" * BLOCK_SIZE
    vm.kill()
    hosts.wait_until_free()  # The reader does not prolong the attachment.


def test_read_only_vm_does_not_return_after_a_writer(cluster, hosts):
    hosts.start_owner().kill()
    readers = [hosts.start_vm(options=["--read-only"]) for _ in range(2)]
    assert [reader.read(0) for reader in readers] == ["a", "a"]
    assert hosts.is_plain_client_refused() and hosts.read_block(0, "--read-only") == "a"
    readers.pop().kill()
    cluster.kill("gateway0")
    assert hosts.read_block(0, "--read-only", "--gateway", "gateway1") == "a"
    cluster.start("gateway0")
    assert readers[0].read(0) == "a"

    cluster.kill("gateway0")
    # The writer joins a session that began as a reader's.
    with connect(hosts.get_uri("--read-only", "--gateway", "gateway1")):
        with connect(hosts.get_uri("--gateway", "gateway1")) as handle:
            handle.pwrite(b"b" * BLOCK_SIZE, 0)
    cluster.start("gateway0")
    request = readers[0].submit_read(0)
    cluster.wait_until(lambda: "has had a writer" in hosts.wait_until_waiting(readers[0]),
                       "the VM is refused")
    readers[0].assert_blocked(request)
