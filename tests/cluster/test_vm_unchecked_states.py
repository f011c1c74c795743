"""P7 for a saved state whose version the gateway does not check."""

import pytest

from harness.attachments import on_nbd, on_vhost_user, split_vmstate_object
from harness.processes import run_command


class OutdatedAccessError(Exception):
    """A guest has used a volume that another client wrote after the guest's state was saved."""


def mark_open_bug(name):
    return pytest.mark.xfail(strict=True, raises=OutdatedAccessError,
                             reason=f"journal/bugs/{name}.md")


@pytest.fixture
def state_arguments(directory):
    """QEMU's arguments for the block node "state", which stores internal snapshots."""
    path = directory / "state.qcow2"
    run_command("qemu-img", "create", "-f", "qcow2", path, "1M")
    return ["-blockdev", f"driver=qcow2,node-name=state,file.driver=file,file.filename={path}"]


def run_snapshot_job(hosts, vm, command):
    """Runs `command` on the block node "state" alone. Returns QEMU's error message, if any."""
    vm.execute(command, tag="saved", vmstate="state", devices=["state"], **{"job-id": "job"})
    job = hosts.cluster.wait_until(
        lambda: next((job for job in vm.execute("query-jobs") if job["status"] == "concluded"),
                     None), f"{command} has concluded")
    return job.get("error")


def assert_request_is_refused(hosts, vm, request):
    hosts.cluster.wait_until(
        lambda: request in vm.list_completions() or hosts.find_waiting_reason(vm),
        f"request {request} has completed or process {vm.pid} is waiting")
    if vm.has_succeeded(request):
        raise OutdatedAccessError(f"request {request} of process {vm.pid} has succeeded")


def assert_snapshot_is_refused(hosts, vm):
    """Checks that `snapshot-load` fails at the gateway, or that the loaded guest cannot write."""
    if run_snapshot_job(hosts, vm, "snapshot-load"):
        assert "org.walbd.Refused" in vm.read_errors()
    else:
        assert_request_is_refused(hosts, vm, vm.submit_write(0, "x"))


@pytest.mark.parametrize("front_end", [
    "vhost-user", pytest.param("nbd", marks=mark_open_bug("snapshot_load_omits_nbd_disk"))])
def test_snapshot_that_omits_the_disk_is_refused_after_another_writer(hosts, state_arguments):
    vm = hosts.start_vm(arguments=state_arguments)
    vm.write(0, "a")
    assert run_snapshot_job(hosts, vm, "snapshot-save") is None
    vm.terminate_process()
    hosts.write_from_other_vm("b")
    vm = hosts.start_vm(arguments=state_arguments)
    assert vm.read(0) == "b"
    assert_snapshot_is_refused(hosts, vm)


@on_vhost_user
@mark_open_bug("state_without_version_is_served")
def test_snapshot_without_a_version_is_refused_after_another_writer(hosts, state_arguments):
    arguments = [*split_vmstate_object(hosts.get_arguments())[0], *state_arguments]
    vm = hosts.start_qemu(arguments)
    vm.write(0, "a")
    assert run_snapshot_job(hosts, vm, "snapshot-save") is None
    vm.terminate_process()
    hosts.write_from_other_vm("b")
    vm = hosts.start_qemu(arguments)
    assert vm.read(0) == "b"
    assert_snapshot_is_refused(hosts, vm)


@on_nbd
@mark_open_bug("state_without_version_is_served")
def test_restored_guest_without_a_version_does_not_read_after_another_writer(hosts):
    vm = hosts.start_qemu(split_vmstate_object(hosts.get_arguments())[0])
    vm.write(0, "a")
    path = hosts.save_and_kill_vm(vm)
    hosts.write_from_other_vm("b")
    vm = hosts.restore_vm(path)
    assert_request_is_refused(hosts, vm, vm.submit_read(0))
