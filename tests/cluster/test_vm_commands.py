"""P7: what an operator's commands do to a volume that a VM has."""

import re

import pytest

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


def test_vm_stays_fenced_after_a_takeover_although_its_gateway_forgets_it(cluster, hosts):
    old_vm = hosts.start_owner()
    with old_vm.suspend_process():
        hosts.run_volume("takeover", "--to", "gateway0", "--yes")
        new_vm = hosts.start_vm()
        new_vm.write(0, "b")
        new_vm.kill()
        hosts.run_volume("handover", "end")
        hosts.wait_until_free()
        cluster.kill("gateway0")
        (list_path,) = (cluster.directory / "gateway0").glob("vms-*.json")
        list_path.unlink()
        cluster.start("gateway0")
    request = old_vm.submit_write(0, "x")
    cluster.wait_until(lambda: "cannot attach it again" in cluster.read_log("gateway0"),
                       "the old VM is refused")
    old_vm.assert_blocked(request)
    assert hosts.read_block(0) == "b"


def test_handover_does_not_end_while_either_vm_may_be_running(cluster, hosts):
    source = hosts.start_owner()
    hosts.run_volume("handover", "start", "--to", "gateway1")
    destination = hosts.start_running_destination(source, "gateway1")
    assert destination.read(0) == "a"
    cluster.kill("gateway0")
    source.kill()
    result = cluster.run("volume", "handover", "end", hosts.volume.name, check=False)
    assert result.returncode != 0 and "volume takeover" in result.stderr
    hosts.run_volume("takeover", "--to", "gateway1", "--yes")
    hosts.run_volume("handover", "end")
    destination.write(0, "b")
    hosts.wait_for_attachment("gateway1", destination)
    cluster.start("gateway0")


@pytest.mark.parametrize("front_end", ["vhost-user"])
def test_gateway_remove_names_the_command_that_frees_each_volume(cluster, hosts):
    cluster.run("volume", "create", "spare", "--size", "1M")
    hosts.start_owner()
    cluster.stop("gateway0")
    notes = cluster.run("gateway", "remove", "gateway0").stderr
    (command,) = re.findall(r"`walbd (volume detach .*)`", notes)
    cluster.run(*command.split())
    hosts.start_owner("gateway1")


def test_gateway_that_cannot_save_its_list_refuses_only_new_vms_without_an_id(cluster, hosts):
    def is_problem_shown():
        return "cannot save their list of VMs" in cluster.run("status", check=False).stdout

    hosts.has_id = False
    running_vm = hosts.start_owner()
    (list_path,) = (cluster.directory / "gateway0").glob("vms-*.json")
    cluster.stop("gateway0")
    temporary_path = list_path.with_suffix(".json.new")
    temporary_path.mkdir()
    cluster.start("gateway0")
    running_vm.write(0, "b")
    running_vm.kill()
    hosts.wait_until_free()
    hosts.assert_second_vm_is_refused("gateway0", "cannot save its list of VMs")
    cluster.wait_until(is_problem_shown, "status shows the problem")
    hosts.has_id = True
    hosts.start_owner().kill()
    hosts.wait_until_free()

    temporary_path.rmdir()
    cluster.wait_until(lambda: not is_problem_shown(), "the list is saved")
    hosts.has_id = False
    hosts.start_owner()
