"""V7: a plain reader does not keep a running read-only VM from reconnecting."""

import pytest

from harness.known_issues import parametrize_trigger
from harness.volume import connect


@pytest.mark.parametrize("front_end", ["nbd"])
@parametrize_trigger("restarts_gateway", "journal/bug-plain_reader_blocks_read_only_vm.md")
def test_read_only_vm_continues_beside_a_plain_reader(cluster, hosts, restarts_gateway):
    hosts.write_from_other_vm("a")
    hosts.run_volume("set", "--read-only")
    vm = hosts.start_vm()
    assert vm.read(0) == "a"
    if restarts_gateway:
        hosts.restart_gateway()
    with connect(hosts.get_uri("--read-only", "--gateway", "gateway0")):
        request = vm.submit_read(0)
        cluster.wait_until(
            lambda: request in vm.list_completions() or hosts.volume.get_info()["waiting_vms"],
            "the read completes or the VM is refused")
        assert request in vm.list_completions(), hosts.wait_until_waiting(vm)
