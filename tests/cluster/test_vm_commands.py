"""P7: what an operator's commands do to a volume that a VM has."""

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
    destination = hosts.start_vm("gateway1")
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
