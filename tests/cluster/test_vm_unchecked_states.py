"""P7 for internal snapshots, and for saved states that have no version."""

import pytest

from harness.attachments import OUTDATED, on_nbd, on_vhost_user, split_vmstate_object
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


def run_snapshot_job(hosts, vm, command, devices=("state",)):
    """Runs `command` on the block nodes `devices`. Returns QEMU's error message, if any."""
    vm.execute(command, tag="saved", vmstate="state", devices=devices, **{"job-id": "job"})
    job = hosts.cluster.wait_until(
        lambda: next((job for job in vm.execute("query-jobs") if job["status"] == "concluded"),
                     None), f"{command} has concluded")
    vm.execute("job-dismiss", id="job")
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


@pytest.mark.parametrize("has_loaded_before", [False, True])
def test_snapshot_is_refused_after_its_own_process_has_written(hosts, state_arguments,
                                                               has_loaded_before):
    vm = hosts.start_vm(arguments=state_arguments)
    vm.write(0, "a")
    assert run_snapshot_job(hosts, vm, "snapshot-save") is None
    if has_loaded_before:
        assert run_snapshot_job(hosts, vm, "snapshot-load") is None
    vm.write(0, "b")
    assert_snapshot_is_refused(hosts, vm)


def test_snapshot_is_refused_after_the_end_of_an_unverified_handover(hosts, state_arguments):
    hosts.run_volume("handover", "start", "--to", "gateway0", "--unverified")
    vm = hosts.start_vm(arguments=state_arguments)
    vm.write(0, "a")
    hosts.run_volume("handover", "end")
    assert run_snapshot_job(hosts, vm, "snapshot-save") is None
    vm.write(0, "b")
    assert_snapshot_is_refused(hosts, vm)


@on_nbd
@pytest.mark.parametrize("is_reverted", [True, False])
def test_snapshot_loads_only_if_it_reverts_the_image_on_the_volume(hosts, state_arguments,
                                                                   qemu_version, is_reverted):
    run_command("qemu-img", "create", "-f", "qcow2", "-o", "cluster_size=4k", hosts.get_uri(), "1M")
    run_command("qemu-img", "snapshot", "-c", "earlier", hosts.get_uri())
    hosts.wait_until_free()
    arguments, node_name = hosts.get_node_arguments("gateway0")
    vm = hosts.start_qemu(
        [*arguments, *state_arguments, "-blockdev", f"qcow2,node-name=top,file={node_name}"],
        starts_driver=False)
    vm.execute("object-add", **split_vmstate_object(hosts.get_arguments())[1])
    devices = ["state", "top"] if is_reverted else ["state"]
    assert vm.run_qemu_io("top", "write -q -P 1 0 4k") == ""
    assert run_snapshot_job(hosts, vm, "snapshot-save", devices) is None
    assert vm.run_qemu_io("top", "write -q -P 2 0 4k") == ""
    error = run_snapshot_job(hosts, vm, "snapshot-load", devices)
    if is_reverted:
        assert error is None
        assert vm.run_qemu_io("top", "read -q -P 1 0 4k") == ""
        assert vm.run_qemu_io("top", "write -q -P 3 0 4k") == ""
    else:
        assert error and OUTDATED in vm.read_errors()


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
